package dev.untaint.analysis.report.worklist;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.analysis.report.worklist.WorklistView.Review;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.repair.SignOff;
import dev.untaint.model.spill.MemoryBudget;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A sign-off closes only the versions that its signer has listed. The model keeps each row's whole history, and what
 * each signer saw of it. The product has hashes, and stores large sign-offs without their ids.
 */
class SignOffInvariantTest {
    private static final int SEED_COUNT = 120;
    private static final int ACTION_COUNT = 25;
    private static final SignOff.Category CATEGORY = new SignOff.Category("ledger", "payout", "irreversible");

    enum PlantedBug {
        NONE,
        IGNORES_STALE_DIGEST,
        TRUSTS_SIGNER_WITHOUT_DIGEST,
        COVERS_ROWS_AFTER_LOSS
    }

    @Test
    void openRowsEqualThoseOfTheModel() {
        assertThat(listViolations(PlantedBug.NONE)).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
    void plantedBugIsFound(PlantedBug bug) {
        assertThat(listViolations(bug)).isNotEmpty();
    }

    private static List<String> listViolations(PlantedBug bug) {
        return IntStream.range(0, SEED_COUNT)
                .boxed()
                .flatMap(seed -> new Run(seed, bug).listViolations().stream())
                .limit(1)
                .toList();
    }

    /** One worklist, with random repairs, losses, listings and sign-offs. */
    private static final class Run {
        private final int seed;
        private final PlantedBug bug;
        private final Random random;
        private final List<SignOff> signOffs = new ArrayList<>();
        private final Map<Long, List<RowEvent>> eventsById = new TreeMap<>();
        /** The histories at which a row was signed off, in order. */
        private final Map<Long, List<List<RowEvent>>> signedById = new HashMap<>();

        private Map<Long, List<RowEvent>> listedRows = Map.of();
        private long listedDigest = -1;
        private long lastId;
        private int epoch = 1;
        private boolean hasLoss;

        Run(int seed, PlantedBug bug) {
            this.seed = seed;
            this.bug = bug;
            random = new Random(31L * seed);
            IntStream.range(0, seed % 4 == 0 ? 1_200 : 6).forEach(_ -> eventsById.put(++lastId, List.of()));
        }

        List<String> listViolations() {
            List<String> violations = new ArrayList<>();
            for (int index = 0; index < ACTION_COUNT && violations.isEmpty(); index++) {
                switch (random.nextInt(12)) {
                    case 0, 1, 2 -> changeRows();
                    case 3, 4, 5 -> listRows();
                    case 6, 7, 8 -> signOffCategory(true);
                    case 9 -> signOffCategory(false);
                    case 10 -> signOffRow();
                    default -> replaceLostRow();
                }
                checkRows(violations);
            }
            return violations;
        }

        private void changeRows() {
            int percent = random.nextBoolean() ? 10 : 70;
            var event = new RowEvent(++epoch, false, RowEvent.Kind.values()[random.nextInt(3)], "status");
            eventsById.replaceAll((_, events) -> {
                List<RowEvent> changed = new ArrayList<>(events);
                return random.nextInt(100) < percent && changed.add(event) ? changed : events;
            });
        }

        private void replaceLostRow() {
            if (seed % 8 < 4) {
                hasLoss = true;
                eventsById.remove(Collections.min(eventsById.keySet()));
                eventsById.put(++lastId, List.of());
            }
        }

        private void listRows() {
            listedRows = Map.copyOf(eventsById);
            listedDigest = getDigest(createWorklist().createView(signOffs));
        }

        private void signOffCategory(boolean hasDigest) {
            WorklistView view = createWorklist().createView(signOffs);
            if (!hasDigest || listedDigest == getDigest(view) || bug == PlantedBug.IGNORES_STALE_DIGEST) {
                Review review =
                        hasDigest || bug == PlantedBug.TRUSTS_SIGNER_WITHOUT_DIGEST ? Review.DIGEST : Review.NONE;
                addSignOff(new long[0], new long[0], List.of(view.selectRows(CATEGORY, review, false)));
                eventsById.forEach((id, events) -> {
                    // A loss may have opened a signed row again.
                    if ((isOpenInModel(id) || view.isOpen(id, CATEGORY))
                            && (hasDigest ? events.equals(listedRows.get(id)) : events.isEmpty())) {
                        addModelSignOff(id);
                    }
                });
            }
        }

        private void signOffRow() {
            long id = List.copyOf(eventsById.keySet()).get(random.nextInt(eventsById.size()));
            addSignOff(
                    new long[] {id},
                    new long[] {createWorklist().getVersion(id, CATEGORY).number()},
                    List.of());
            addModelSignOff(id);
        }

        private void addSignOff(long[] effectIds, long[] versions, List<SignOff.CategorySize> categories) {
            var signOff =
                    new SignOff(1, "alice", signOffs.size() + 1, "handled", effectIds, categories, null, versions);
            signOffs.add(
                    Codecs.get(SignOff.class).decode(Codecs.get(SignOff.class).encode(signOff)));
        }

        private void addModelSignOff(long id) {
            signedById.computeIfAbsent(id, _ -> new ArrayList<>()).add(eventsById.getOrDefault(id, List.of()));
        }

        private boolean isOpenInModel(long id) {
            List<RowEvent> events = eventsById.getOrDefault(id, List.of());
            List<List<RowEvent>> signed = signedById.getOrDefault(id, List.of());
            return !signed.contains(events)
                    && (events.isEmpty() || (isSettled(events) && !signed.isEmpty() && !isSettled(signed.getLast())));
        }

        private static boolean isSettled(List<RowEvent> events) {
            return !events.isEmpty() && events.getLast().kind() != RowEvent.Kind.LISTED;
        }

        /** After a loss, a sign-off that is stored without ids may count for nothing, which closes no further row. */
        private void checkRows(List<String> violations) {
            WorklistView view = createWorklist().createView(signOffs);
            long openCount = 0;
            for (long id : eventsById.keySet()) {
                boolean isOpen = view.isOpen(id, CATEGORY);
                openCount += isOpen ? 1 : 0;
                if (isOpen != isOpenInModel(id) && !(hasLoss && isOpen && eventsById.size() > 1_000)) {
                    violations.add("seed " + seed + ": row " + id + " has open=" + isOpen);
                }
            }
            if (openCount != view.createSummary().open()) {
                violations.add("seed " + seed + ": the summary differs from the rows");
            }
        }

        /** The groups return their records in any order, and some twice. */
        private Worklist createWorklist() {
            var worklist = new Worklist(new ReportMemory(new MemoryBudget(16 << 20)));
            eventsById.forEach((id, events) -> {
                worklist.addRow(CATEGORY, id);
                (random.nextBoolean() ? events : events.reversed()).forEach(event -> worklist.addEvent(id, event));
                events.stream().limit(1).forEach(event -> worklist.addEvent(id, event));
            });
            if (bug == PlantedBug.COVERS_ROWS_AFTER_LOSS) {
                worklist.getRows(CATEGORY).idDigest = 0;
            }
            return worklist;
        }

        private static long getDigest(WorklistView view) {
            return view.createSummary().categories().getFirst().digest();
        }
    }
}
