package dev.untaint.core.report.worklist;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.cluster.MemoryBudget;
import dev.untaint.core.cluster.SpillFile;
import dev.untaint.core.coordinator.SignOff;
import dev.untaint.core.record.Ids;
import dev.untaint.core.report.scan.ReportMemory;
import dev.untaint.faults.ExpectedFailure;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorklistViewTest {
    private static final SignOff.Category CATEGORY = new SignOff.Category("ledger", "payout", "changed_effect");

    @Test
    void storedSignOffWithoutIdsKeepsItsEffectsWhenTheCategoryGrows() {
        Worklist worklist = createWorklist(new MemoryBudget(1 << 20));
        for (int index = 1; index <= 60; index++) {
            worklist.addResubmissionEffect(CATEGORY, createId(index), false);
        }
        // At 20 ms, two more effects existed than the signer saw, and nothing says which.
        Map.of(18, 42L, 20, 60L).forEach((signedMillis, expectedOpenCount) -> {
            var signed = new SignOff.CategorySize(CATEGORY, 18, new long[0], false, new long[0], null);
            var signOff =
                    new SignOff(1, "alice", Ids.START_MILLIS + signedMillis, "paid", new long[0], List.of(signed));
            var view = worklist.createView(List.of(signOff), List.of(), _ -> List.of());
            assertThat(view.createSummary().open()).isEqualTo(expectedOpenCount);
        });
    }

    @Test
    void worklistBeyondTheMemoryBudgetHasAllItsEffects() {
        Worklist worklist = createWorklist(new MemoryBudget(64 << 10, HeapSpillFile::new));
        var executed = new SignOff.Category("ledger", "payout", "irreversible");
        for (int index = 1; index <= 100_000; index++) {
            worklist.addEffect(executed, createId(2 * index));
            worklist.addResubmissionEffect(CATEGORY, createId(2 * index + 1), false);
        }

        assertThat(worklist.createView(List.of(), List.of(), _ -> List.of())
                        .createSummary()
                        .open())
                .isEqualTo(200_000);
        assertThat(worklist.findCategory(createId(200_000))).isEqualTo(executed);
        assertThat(worklist.findCategory(createId(200_001))).isEqualTo(CATEGORY);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void signOffOfACategoryOmitsASuspendedEffect(boolean includesSigned) {
        Worklist worklist = createWorklist(new MemoryBudget(1 << 20));
        worklist.addResubmissionEffect(CATEGORY, createId(1), true);
        worklist.addResubmissionEffect(CATEGORY, createId(2), false);
        WorklistView view = worklist.createView(List.of(), List.of(), _ -> List.of());
        Worklist.CategoryCounts counts = view.createSummary().categories().getFirst();

        assertThat(counts).extracting("total", "open").containsExactly(2, 1);
        assertThat(view.selectEffects(counts, includesSigned).effectIds()).containsExactly(createId(2));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void signOffOfACategoryOmitsASupersededEffect(boolean includesSigned) {
        Worklist worklist = createWorklist(new MemoryBudget(1 << 20));
        var executed = new SignOff.Category("ledger", "payout", "irreversible");
        worklist.addEffect(executed, createId(1));
        worklist.addEffect(executed, createId(2));
        worklist.getRepetitions().addUndoneRepetition(createId(1), 1, 2);
        WorklistView view = worklist.createView(List.of(), List.of(), _ -> List.of());
        SignOff.CategorySize selected =
                view.selectEffects(view.createSummary().categories().getFirst(), includesSigned);
        List<SignOff> signOffs = List.of(new SignOff(1, "alice", 10, "reversed", new long[0], List.of(selected)));

        view = worklist.createView(signOffs, List.of(), _ -> List.of());
        assertThat(selected.effectCount()).isOne();
        assertThat(view.listSignOffs(createId(1), executed)).isEmpty();
        assertThat(view.listSignOffs(createId(2), executed)).isEqualTo(signOffs);
        assertThat(view.createSummary().open()).isZero();

        worklist.getRepetitions().addRepetition(createId(1), 5);
        view = worklist.createView(signOffs, List.of(), _ -> List.of());
        assertThat(view.isOpen(createId(1), executed))
                .as("open once it is repeated again")
                .isTrue();
        assertThat(view.createSummary().open()).isOne();
    }

    @Test
    void signOffOfAnAliasCoversItsEffect() {
        Worklist worklist = createWorklist(new MemoryBudget(1 << 20));
        var undone = new SignOff.Category("ledger", "payout", Worklist.UNDONE_STATUS);
        worklist.addResubmissionEffect(undone, createId(1), false);
        worklist.getRepetitions().addAlias(createId(2), createId(1));
        var signOff = new SignOff(2, "alice", 10, "reversed", new long[] {createId(2)}, List.of());

        WorklistView view = worklist.createView(List.of(signOff), List.of(), _ -> List.of());

        assertThat(view.isOpen(createId(1), undone)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"irreversible, false", "irreversible, true", "undone_effect, false", "undone_effect, true"})
    void rowThatWasClosedAtACategorySignOffReopens(String status, boolean includesSigned) {
        var category = new SignOff.Category("ledger", "payout", status);
        Worklist worklist = createTwoRowWorklist(category);
        List<SignOff> signOffs = new ArrayList<>();
        signOffs.add(new SignOff(1, "alice", 10, "reversed", new long[] {createId(1), createId(2)}, List.of()));
        if (!includesSigned) {
            worklist.getRepetitions().addRepetition(createId(1), 21);
        }
        signOffs.add(createCategorySignOff(worklist, signOffs, 30, includesSigned));
        // The computation that the sign-off was based on lacked this repetition.
        worklist.getRepetitions().addRepetition(createId(2), 20);

        WorklistView view = worklist.createView(signOffs, List.of(), _ -> List.of());
        assertThat(view.isOpen(createId(1), category)).isFalse();
        assertThat(view.isOpen(createId(2), category)).isTrue();
        assertThat(view.createSummary().open()).isOne();

        signOffs.add(createCategorySignOff(worklist, signOffs, 40, false));
        view = worklist.createView(signOffs, List.of(), _ -> List.of());
        assertThat(view.createSummary().open()).isZero();
        assertThat(view.listSignOffs(createId(1), category)).isEqualTo(signOffs.subList(0, 2));
        assertThat(view.listSignOffs(createId(2), category)).endsWith(signOffs.getLast());
    }

    @Test
    void signOffOfACategoryOmitsAClosedRepeatedRow() {
        var executed = new SignOff.Category("ledger", "payout", "irreversible");
        Worklist worklist = createTwoRowWorklist(executed);
        worklist.getRepetitions().addRepetition(createId(1), 5);
        var kept = new SignOff(1, "alice", 10, "kept", new long[] {createId(1)}, List.of());
        SignOff remaining = createCategorySignOff(worklist, List.of(kept), 20, false);

        WorklistView view = worklist.createView(List.of(kept, remaining), List.of(), _ -> List.of());
        assertThat(view.listSignOffs(createId(1), executed)).containsExactly(kept);
        assertThat(view.listSignOffs(createId(2), executed)).containsExactly(remaining);
    }

    @Test
    void storedSignOffWithoutReopenedIdsClosesAReopenedRow() {
        var executed = new SignOff.Category("ledger", "payout", "irreversible");
        Worklist worklist = createTwoRowWorklist(executed);
        worklist.getRepetitions().addRepetition(createId(1), 20);
        var stored = new SignOff.CategorySize(executed, 2, new long[0], false, new long[0], null);
        List<SignOff> signOffs = List.of(
                new SignOff(1, "alice", 10, "reversed", new long[] {createId(1)}, List.of()),
                new SignOff(1, "alice", 30, "paid", new long[0], List.of(stored)));

        WorklistView view = worklist.createView(signOffs, List.of(), _ -> List.of());
        assertThat(view.createSummary().open()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"unknown, 2, 1", "unknown, 2000, 2000", "irreversible, 2, 2"})
    void signOffOfACategoryOmitsALaterEffect(String status, int rowCount, int expectedOpenCount) {
        var category = new SignOff.Category("ledger", "payout", status);
        Worklist worklist = createWorklist(new MemoryBudget(1 << 20));
        for (int index = 1; index <= rowCount; index++) {
            worklist.addEffect(category, createId(index));
        }
        List<SignOff> signOffs = new ArrayList<>();
        signOffs.add(new SignOff(1, "alice", 5_000, "reversed", new long[] {createId(1)}, List.of()));
        signOffs.add(createCategorySignOff(worklist, signOffs, 5_010, false));
        signOffs.add(createCategorySignOff(worklist, signOffs, 5_020, true));
        long laterId = createId(rowCount + 1);
        worklist.addEffect(category, laterId);

        WorklistView view = worklist.createView(signOffs, List.of(), _ -> List.of());
        assertThat(view.isOpen(laterId, category)).isTrue();
        assertThat(view.createSummary().open()).isEqualTo(expectedOpenCount);

        signOffs.add(createCategorySignOff(worklist, signOffs, 5_030, false));
        view = worklist.createView(signOffs, List.of(), _ -> List.of());
        assertThat(view.createSummary().open()).isZero();
        assertThat(view.listSignOffs(laterId, category)).containsExactly(signOffs.getLast());
    }

    @ParameterizedTest
    @CsvSource({"unknown, 2000", "irreversible, 2"})
    @ExpectedFailure(message = "whether the new effect is open")
    void signOffOfACategoryOmitsAnEffectThatReplacesALostOne(String status, int rowCount) {
        var category = new SignOff.Category("ledger", "payout", status);
        Worklist beforeLoss = createWorklist(new MemoryBudget(1 << 20));
        Worklist afterLoss = createWorklist(new MemoryBudget(1 << 20));
        for (int index = 1; index <= rowCount; index++) {
            beforeLoss.addEffect(category, createId(index));
            afterLoss.addEffect(category, createId(index + 1));
        }
        SignOff signOff = createCategorySignOff(beforeLoss, List.of(), 5_000, false);

        WorklistView view = afterLoss.createView(List.of(signOff), List.of(), _ -> List.of());

        assertThat(view.isOpen(createId(rowCount + 1), category))
                .as("whether the new effect is open")
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "irreversible, false",
        "irreversible, true",
        "unknown, false",
        "undone_effect, false",
        "undone_effect, true"
    })
    void repetitionThatTheSignedViewLackedReopensItsRow(String status, boolean isById) {
        var category = new SignOff.Category("ledger", "payout", status);
        Worklist worklist = createTwoRowWorklist(category);
        worklist.getRepetitions().addRepetition(createId(1), 21);
        List<SignOff> signOffs = new ArrayList<>();
        Runnable signOffRows = () -> signOffs.add(
                isById
                        ? createIdSignOff(worklist, createId(1), createId(2))
                        : createCategorySignOff(worklist, signOffs, 30, false));
        signOffRows.run();
        worklist.getRepetitions().addRepetition(createId(2), 20);

        WorklistView view = worklist.createView(signOffs, List.of(), _ -> List.of());
        assertThat(view.isOpen(createId(1), category)).isFalse();
        assertThat(view.isOpen(createId(2), category)).isTrue();
        assertThat(view.createSummary().open()).isOne();

        signOffRows.run();
        view = worklist.createView(signOffs, List.of(), _ -> List.of());
        assertThat(view.createSummary().open()).isZero();
    }

    @Test
    void signOffOfAStaleLaterWorklistReopensOnlyItsRow() {
        var executed = new SignOff.Category("ledger", "payout", "irreversible");
        var undone = new SignOff.Category("ledger", "payout", Worklist.UNDONE_STATUS);
        Worklist earlier = createTwoRowWorklist(executed);
        Worklist later = createTwoRowWorklist(undone);
        earlier.getRepetitions().addUndoneRepetition(createId(1), 1, 2);
        List<SignOff> signOffs = List.of(createIdSignOff(later, createId(1)));
        earlier.getRepetitions().addRepetition(createId(1), 20);
        later.getRepetitions().addRepetition(createId(1), 20);

        assertThat(later.createView(signOffs, List.of(), _ -> List.of()).isOpen(createId(1), undone))
                .isTrue();
        assertThat(earlier.createView(List.of(), signOffs, _ -> List.of()).isOpen(createId(1), executed))
                .isFalse();
    }

    @Test
    @ExpectedFailure(message = "whether the repeated effect is open")
    void repetitionReopensItsRowAfterASignOffOfManyRepeatedEffects() {
        var executed = new SignOff.Category("ledger", "payout", "irreversible");
        Worklist worklist = createWorklist(new MemoryBudget(64 << 20));
        for (int index = 1; index <= WorklistView.MAX_REPEATED_IDS + 1; index++) {
            worklist.addEffect(executed, createId(index));
            worklist.getRepetitions().addRepetition(createId(index), 10);
        }
        long lastId = createId(WorklistView.MAX_REPEATED_IDS + 2);
        worklist.addEffect(executed, lastId);
        SignOff signOff = createCategorySignOff(worklist, List.of(), 30, false);
        worklist.getRepetitions().addRepetition(lastId, 20);

        assertThat(worklist.createView(List.of(signOff), List.of(), _ -> List.of())
                        .isOpen(lastId, executed))
                .as("whether the repeated effect is open")
                .isTrue();
    }

    @Test
    void signOffByIdMustConfirmItsOpenRepeatedEffects() {
        Worklist worklist = createTwoRowWorklist(new SignOff.Category("ledger", "payout", "irreversible"));
        worklist.getRepetitions().addRepetition(createId(1), 20);
        long[] effectIds = {createId(1), createId(2)};

        WorklistView view = worklist.createView(List.of(), List.of(), _ -> List.of());
        assertThat(view.hasUnreviewedRepetition(effectIds, 0)).isTrue();
        assertThat(view.hasUnreviewedRepetition(new long[] {createId(1)}, 1)).isFalse();
        assertThat(view.hasUnreviewedRepetition(new long[] {createId(2)}, 0)).isFalse();

        view = worklist.createView(List.of(createIdSignOff(worklist, createId(1))), List.of(), _ -> List.of());
        assertThat(view.hasUnreviewedRepetition(effectIds, 0)).isFalse();
    }

    @Test
    void signOffByIdMustConfirmARowThatItsRepetitionHasClosed() {
        var undone = new SignOff.Category("ledger", "payout", Worklist.UNDONE_STATUS);
        Worklist worklist = createWorklist(new MemoryBudget(1 << 20));
        worklist.addResubmissionEffect(undone, createId(1), true);
        worklist.getRepetitions().addRepetition(createId(1), 20);
        long[] effectIds = {createId(1)};

        WorklistView view = worklist.createView(List.of(), List.of(), _ -> List.of());
        assertThat(view.isOpen(createId(1), undone)).isFalse();
        assertThat(view.hasUnreviewedRepetition(effectIds, 0)).isTrue();
        assertThat(view.hasUnreviewedRepetition(effectIds, 1)).isFalse();

        view = worklist.createView(List.of(createIdSignOff(worklist, effectIds)), List.of(), _ -> List.of());
        assertThat(view.hasUnreviewedRepetition(effectIds, 0)).isFalse();
    }

    @Test
    void undoneRepetitionDoesNotOffsetANewOne() {
        Worklist worklist = createTwoRowWorklist(new SignOff.Category("ledger", "payout", "irreversible"));
        worklist.getRepetitions().addUndoneRepetition(createId(1), 1, 2);
        worklist.getRepetitions().addRepetition(createId(2), 20);
        long[] effectIds = {createId(1), createId(2)};

        WorklistView view = worklist.createView(List.of(), List.of(), _ -> List.of());
        assertThat(view.hasUnreviewedRepetition(effectIds, 1)).isTrue();
        assertThat(view.hasUnreviewedRepetition(effectIds, 2)).isTrue();

        worklist.getRepetitions().addRepetition(createId(1), 21);
        view = worklist.createView(List.of(), List.of(), _ -> List.of());
        assertThat(view.hasUnreviewedRepetition(effectIds, 2)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void effectThatALaterRepairPairsIsOpenOnlyIfItWasSignedOff(boolean isSigned) {
        var category = new SignOff.Category("ledger", "charge", "irreversible");
        Worklist worklist = createTwoRowWorklist(category);
        List<SignOff> signOffs = isSigned ? List.of(createCategorySignOff(worklist, List.of(), 10, false)) : List.of();
        LaterStatuses statuses = worklist.getRepetitions().laterStatuses;
        statuses.addEntry(createId(1), new LaterStatuses.Entry(2, "unchanged", true, 20));
        statuses.addRepetitions(worklist.getRepetitions());

        WorklistView view = worklist.createView(signOffs, List.of(), _ -> List.of());
        assertThat(view.isOpen(createId(1), category)).isEqualTo(isSigned);
        assertThat(view.isOpen(createId(2), category)).isEqualTo(!isSigned);
        assertThat(view.createSummary().open()).isOne();
    }

    private static SignOff createIdSignOff(Worklist worklist, long... effectIds) {
        return worklist.createView(List.of(), List.of(), _ -> List.of())
                .addRepeatedIds(new SignOff(1, "alice", 30, "handled", effectIds, List.of()));
    }

    private static Worklist createTwoRowWorklist(SignOff.Category category) {
        Worklist worklist = createWorklist(new MemoryBudget(1 << 20));
        for (int index = 1; index <= 2; index++) {
            if (category.status().equals(Worklist.UNDONE_STATUS)) {
                worklist.addResubmissionEffect(category, createId(index), false);
            } else {
                worklist.addEffect(category, createId(index));
            }
        }
        return worklist;
    }

    private static SignOff createCategorySignOff(
            Worklist worklist, List<SignOff> earlier, long timeMillis, boolean includesSigned) {
        WorklistView view = worklist.createView(earlier, List.of(), _ -> List.of());
        SignOff.CategorySize selected =
                view.selectEffects(view.createSummary().categories().getFirst(), includesSigned);
        return view.addRepeatedIds(new SignOff(1, "alice", timeMillis, "handled", new long[0], List.of(selected)));
    }

    private static Worklist createWorklist(MemoryBudget budget) {
        return new Worklist(new EffectIdStorage(new ReportMemory(budget)));
    }

    private static long createId(int index) {
        return Ids.create(Ids.START_MILLIS + index, 0, false, 0);
    }

    private static final class HeapSpillFile implements SpillFile {
        @Override
        public ByteBuffer allocate(int byteCount) {
            return ByteBuffer.allocate(byteCount);
        }

        @Override
        public void delete() {}
    }
}
