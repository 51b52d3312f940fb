package dev.untaint.simulator.invariant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.analysis.report.ReportPart;
import dev.untaint.analysis.report.block.ReportRow;
import dev.untaint.analysis.report.change.ChangeSummary;
import dev.untaint.analysis.report.exposed.ExposedCount;
import dev.untaint.analysis.report.exposed.ExposedList;
import dev.untaint.analysis.report.member.RequestSummary;
import dev.untaint.analysis.selection.GroupHistory;
import dev.untaint.analysis.selection.KeyHistorySearch;
import dev.untaint.analysis.selection.Resolution;
import dev.untaint.analysis.selection.RetentionWindow;
import dev.untaint.analysis.selection.Selection;
import dev.untaint.analysis.selection.SelectorResolver;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.QueryRead;
import dev.untaint.model.record.QueryReads;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StoredRecord;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.selector.FoundRequest;
import dev.untaint.model.selector.Inclusion;
import dev.untaint.model.selector.RootCallFilter;
import dev.untaint.model.selector.Selector;
import dev.untaint.simulator.RandomRun;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.DurableRecord;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares selections and reports with the reference model, on the histories of random runs with faults. */
class ReportsTest {
    private static final int SEED_COUNT = Integer.getInteger("untaint.reportSeeds", 60);

    private record Run(long seed, DurableState state, ReferenceModel model, SimulatedReports reports) {
        <R extends StreamRecord> void forEachRecord(Class<R> type, BiConsumer<DurableRecord, R> action) {
            state.getRecords().stream()
                    .filter(durable -> type.isInstance(durable.record()))
                    .forEach(durable -> action.accept(durable, type.cast(durable.record())));
        }

        /** Returns a key's fields after {@code position}, without the closures up to {@code epoch}. */
        Map<String, Value> computeFields(int shardId, String key, long position, int epoch) {
            Map<String, Value> fields = new HashMap<>();
            forEachRecord(StreamRecord.Step.class, (durable, step) -> {
                if (durable.shard().id() == shardId
                        && durable.position() <= position
                        && step.key().equals(key)
                        && model.getRemovalEpoch(step.request().id()) > epoch) {
                    streamOps(step, Op.Write.class)
                            .forEach(write -> fields.put(
                                    write.field(), ReferenceModel.applyWrite(write, getValue(fields, write.field()))));
                }
            });
            fields.values().removeIf(Value.ABSENT::equals);
            return fields;
        }

        /** Returns each command with a step or a send, and its root call if a record has that. */
        Map<Long, FoundRequest> listRequests() {
            Map<Long, FoundRequest> requests = new TreeMap<>();
            forEachRecord(
                    StreamRecord.Step.class,
                    (durable, step) -> Stream.concat(
                                    Stream.of(FoundRequest.ofStep(durable.shard(), step)),
                                    streamOps(step, Op.Send.class)
                                            .map(send -> FoundRequest.ofChild(step.request(), send)))
                            .forEach(found -> requests.merge(
                                    found.getId(), found, (old, next) -> old.rootCall() == null ? next : old)));
            return requests;
        }
    }

    private interface RepairCheck {
        /** Returns the number of rows that it has compared. */
        long checkRepair(Run run, int epoch) throws Exception;
    }

    private static List<Run> runs = List.of();

    @BeforeAll
    static void simulateRuns() {
        runs = LongStream.range(0, SEED_COUNT)
                .parallel()
                .boxed()
                .flatMap(seed -> {
                    RandomRun run = new RandomRun(seed, RandomRun.Scale.SMALL, null);
                    Cluster cluster = run.getSimulation().getCluster();
                    if (cluster.getOptions().hasShortRetention()) {
                        return Stream.empty();
                    }
                    assertThat(run.run().violations()).as("seed %d", seed).isEmpty();
                    DurableState state = cluster.getDurableState();
                    return Stream.of(new Run(seed, state, new ReferenceModel(cluster), new SimulatedReports(state)));
                })
                .toList();
    }

    @AfterAll
    static void releaseRuns() {
        runs = List.of();
    }

    @Test
    void listsEachMemberWithItsRootCallAndCountsItsWrites() throws Exception {
        checkRepairs((run, epoch) -> {
            List<ReportRow.Member> rows = new ArrayList<>();
            RequestSummary summary = run.reports
                    .createMemberList(rows)
                    .summarizeRows(run.reports.readPart(ReportPart.MEMBERS, epoch, true));
            Map<Long, FoundRequest> requests = run.listRequests();
            Map<String, Long> writes = new HashMap<>();
            run.forEachRecord(
                    StreamRecord.Step.class,
                    (durable, step) -> streamOps(step, Op.Write.class)
                            .filter(_ ->
                                    run.model.getRemovalEpoch(step.request().id()) == epoch)
                            .forEach(_ ->
                                    writes.merge(durable.shard().service() + "/" + step.handler(), 1L, Long::sum)));

            assertThat(rows)
                    .map(ReportRow.Member::requestId)
                    .containsExactlyInAnyOrderElementsOf(
                            ReferenceModel.streamMembers(run.model.getClosures().get(epoch - 1))
                                    .boxed()
                                    .toList());
            assertThat(rows)
                    .allSatisfy(row ->
                            assertThat(getHandler(row.origin())).isEqualTo(getHandler(requests.get(row.requestId()))));
            assertThat(summary.handlers().stream()
                            .filter(counts -> counts.writes() > 0)
                            .map(counts -> Map.entry(counts.service() + "/" + counts.handler(), counts.writes())))
                    .containsExactlyInAnyOrderElementsOf(writes.entrySet());
            Map<String, Long> flows = rows.stream()
                    .filter(row -> row.cause() != MemberBatch.MARKED)
                    .collect(Collectors.groupingBy(
                            row -> getHandler(requests.get(row.cause())) + " " + getHandler(row.origin()),
                            Collectors.counting()));
            assertThat(summary.flows())
                    .map(flow -> Map.entry(
                            flow.from() + "/" + flow.fromHandler() + " " + flow.to() + "/" + flow.toHandler(),
                            flow.requests()))
                    .containsExactlyInAnyOrderElementsOf(flows.entrySet());
            return rows.size();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void listsTheChangesAndEffectsOfThePlanAndOfTheRepair(boolean committed) throws Exception {
        checkRepairs((run, epoch) -> {
            List<Object> expected = new ArrayList<>(listChanges(run, epoch));
            long changeCount = expected.size();
            run.forEachRecord(
                    StreamRecord.Step.class,
                    (_, step) -> streamOps(step, Op.Emit.class)
                            .filter(_ ->
                                    run.model.getRemovalEpoch(step.request().id()) == epoch)
                            .forEach(emit -> expected.add(emit.effectId())));
            List<ReportRow> rows = new ArrayList<>();

            ChangeSummary summary = ChangeSummary.build(
                    run.reports.readPart(ReportPart.PREVIEW, epoch, committed),
                    block -> block.forEachLine(line -> rows.add(run.reports.decodeRow(line))));

            assertThat(rows)
                    .<Object>map(row -> switch (row) {
                        case ReportRow.Effect effect -> effect.effect().effectId();
                        case ReportRow.Pairing paired
                        when paired.pairing().emit() == null -> paired.pairing().getEffectId();
                        default -> row;
                    })
                    .containsExactlyInAnyOrderElementsOf(expected);
            assertThat(summary.total()).isEqualTo(changeCount);
            return changeCount;
        });
    }

    @Test
    void listsAndCountsTheExposedQueries() throws Exception {
        checkRepairs((run, epoch) -> {
            Set<Long> requiredIds = new HashSet<>();
            Set<Long> allowedIds = new HashSet<>();
            for (int group = 0; group < run.state.getTopology().getGroupCount(); group++) {
                run.state.getHistory(group).scanQueryBatches(0, Long.MAX_VALUE, stored -> {
                    for (QueryRead read :
                            QueryReads.decode(((StreamRecord.QueryBatch) stored.record()).compressedReads())) {
                        if (read.epoch() == epoch - 1 && observesDifference(run, stored.shardId(), read, epoch)) {
                            requiredIds.add(read.requestId());
                            allowedIds.add(read.requestId());
                        } else if (read.epoch() < epoch
                                && (observesDifference(run, stored.shardId(), read, epoch)
                                        || hasLostOperation(run, read, epoch))) {
                            allowedIds.add(read.requestId());
                        }
                    }
                    return true;
                });
            }
            run.forEachRecord(
                    StreamRecord.QueryDiscarded.class, (_, discarded) -> requiredIds.remove(discarded.requestId()));
            List<Long> ids = new ArrayList<>();

            ExposedList.forEachLine(
                    run.reports.readPart(ReportPart.EXPOSED, epoch, true),
                    SimulatedReports.createMemory(),
                    line -> ids.add(((ReportRow.ExposedQuery) run.reports.decodeRow(line)).requestId()));

            assertThat(ids).doesNotHaveDuplicates().isSubsetOf(allowedIds);
            assertThat(requiredIds).isSubsetOf(ids);
            assertThat(ExposedCount.countQueries(
                            run.reports.readPart(ReportPart.EXPOSED_COUNT, epoch, true),
                            SimulatedReports.createMemory()))
                    .isEqualTo(ids.size());
            return requiredIds.size();
        });
    }

    @Test
    void selectsAPrincipalWithoutAnExcludedTreeAndWithAnIncludedRequest() throws Exception {
        for (Run run : runs) {
            List<RequestInfo> requests = run.listRequests().values().stream()
                    .map(FoundRequest::request)
                    .toList();
            if (requests.isEmpty() || requests.stream().anyMatch(request -> request.rerun() != null)) {
                continue;
            }
            RequestInfo first = requests.getFirst();
            long includedId = requests.getLast().id();
            Set<Long> excludedIds = new HashSet<>(Set.of(first.id()));
            for (int size = 0; size < excludedIds.size(); ) {
                size = excludedIds.size();
                requests.stream()
                        .filter(request -> excludedIds.contains(request.parentId()))
                        .forEach(request -> excludedIds.add(request.id()));
            }
            Selection selection = new Selection(
                    new Selector(first.principal(), 0, Long.MAX_VALUE, null, null)
                            .withInclusion(new Inclusion(new long[] {includedId}, List.of(), Long.MAX_VALUE)),
                    RootCallFilter.NONE,
                    new Selection.Exclusions(new long[] {first.id()}, List.of(), List.of()));
            List<RequestInfo> expected = requests.stream()
                    .filter(request -> request.id() == includedId
                            || (request.principal().equals(first.principal()) && !excludedIds.contains(request.id())))
                    .toList();

            Resolution resolution = new SelectorResolver(run.reports, RetentionWindow.of(0, 0)).resolve(selection);

            assertThat(resolution.markedIds())
                    .as("seed %d", run.seed)
                    .isEqualTo(expected.stream().mapToLong(RequestInfo::id).toArray());
            assertThat(requests.stream().filter(resolution.selector()::matches))
                    .as("seed %d", run.seed)
                    .isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pagesThroughTheHistoryOfAField(boolean writesOnly) {
        for (Run run : runs) {
            for (ServiceKey key : run.model.getWrittenKeys()) {
                NavigableMap<Long, StreamRecord.Step> steps = new TreeMap<>(Comparator.reverseOrder());
                run.forEachRecord(StreamRecord.Step.class, (durable, step) -> {
                    if (key.equals(new ServiceKey(durable.shard().service(), step.key()))) {
                        steps.put(durable.position(), step);
                    }
                });
                String field = steps.values().stream()
                        .flatMap(step -> streamOps(step, Op.Write.class))
                        .findFirst()
                        .orElseThrow()
                        .field();
                steps.values()
                        .removeIf(step -> step.ops().stream()
                                .filter(op -> !writesOnly || op instanceof Op.Write)
                                .noneMatch(op -> op instanceof Op.GetAll
                                        || (op instanceof Op.FieldOp access
                                                && access.field().equals(field))));

                assertThat(searchPositions(
                                run,
                                new KeyHistorySearch(key.service(), key.key(), field, writesOnly, 0, Long.MAX_VALUE)))
                        .as("seed %d", run.seed)
                        .containsExactlyElementsOf(steps.keySet());
            }
        }
    }

    private static List<Long> searchPositions(Run run, KeyHistorySearch search) {
        GroupHistory history = run.reports.openHistory(
                Objects.requireNonNull(run.state.getTopology().findOwner(search.service(), search.key()))
                        .group());
        List<StoredRecord> records = new ArrayList<>();
        for (OptionalLong cursor = OptionalLong.of(Long.MAX_VALUE); cursor.isPresent(); ) {
            int endIndex = records.size() + 3;
            cursor = search.searchPage(
                    history,
                    cursor.getAsLong(),
                    stored -> records.size() < endIndex && records.add(stored),
                    () -> false);
        }
        return records.stream()
                .filter(stored -> stored.record() instanceof StreamRecord.Step)
                .map(StoredRecord::position)
                .toList();
    }

    private static void checkRepairs(RepairCheck check) throws Exception {
        long rowCount = 0;
        for (Run run : runs) {
            for (int epoch = 1; epoch <= run.state.getEpoch(); epoch++) {
                try {
                    rowCount += check.checkRepair(run, epoch);
                } catch (AssertionError error) {
                    throw new AssertionError(
                            "seed " + run.seed + ", epoch " + epoch + ": " + error.getMessage(), error);
                }
            }
        }
        assertThat(rowCount).isGreaterThan(SEED_COUNT);
    }

    private static List<ReportRow.Change> listChanges(Run run, int epoch) {
        List<ReportRow.Change> changes = new ArrayList<>();
        run.forEachRecord(StreamRecord.Activation.class, (durable, activation) -> {
            for (ServiceKey key : activation.epoch() == epoch ? run.model.getWrittenKeys() : Set.<ServiceKey>of()) {
                Map<String, Value> before =
                        run.computeFields(durable.shard().id(), key.key(), durable.position(), epoch - 1);
                Map<String, Value> after =
                        run.computeFields(durable.shard().id(), key.key(), durable.position(), epoch);
                Stream.concat(before.keySet().stream(), after.keySet().stream())
                        .distinct()
                        .map(field -> new ReportRow.Change(
                                key.service(), key.key(), field, getValue(before, field), getValue(after, field)))
                        .filter(change -> !change.before().equals(change.after()))
                        .forEach(changes::add);
            }
        });
        return changes;
    }

    private static boolean observesDifference(Run run, int shardId, QueryRead read, int epoch) {
        Map<String, Value> real = run.computeFields(shardId, read.key(), read.keyVersion(), read.epoch());
        Map<String, Value> clean = run.computeFields(shardId, read.key(), read.keyVersion(), epoch);
        return read.ops().stream().anyMatch(op -> switch (op) {
            case Op.AtLeast check ->
                check.result() != getValue(clean, check.field()).isAtLeast(check.threshold());
            case Op.Get get -> !getValue(real, get.field()).equals(getValue(clean, get.field()));
            default -> !real.equals(clean);
        });
    }

    /** An observation of a tainted field after a service's operation counts as different, whatever its result. */
    private static boolean hasLostOperation(Run run, QueryRead read, int epoch) {
        Set<String> taintedFields = new HashSet<>();
        Set<String> operatedFields = new HashSet<>();
        run.forEachRecord(StreamRecord.Step.class, (durable, step) -> {
            if (step.key().equals(read.key()) && durable.position() <= read.keyVersion()) {
                streamOps(step, Op.Apply.class).forEach(apply -> operatedFields.add(apply.field()));
                streamOps(step, Op.Write.class)
                        .filter(_ -> run.model.getRemovalEpoch(step.request().id()) == epoch)
                        .forEach(write -> taintedFields.add(write.field()));
            }
        });
        taintedFields.retainAll(operatedFields);
        return read.ops().stream()
                .anyMatch(op -> op instanceof Op.FieldOp access
                        ? taintedFields.contains(access.field())
                        : !taintedFields.isEmpty());
    }

    private static String getHandler(@Nullable FoundRequest request) {
        return request == null || request.rootCall() == null
                ? "/"
                : request.rootCall().getQualifiedHandler();
    }

    private static Value getValue(Map<String, Value> fields, String field) {
        return fields.getOrDefault(field, Value.ABSENT);
    }

    private static <O> Stream<O> streamOps(StreamRecord.Step step, Class<O> type) {
        return step.ops().stream().filter(type::isInstance).map(type::cast);
    }
}
