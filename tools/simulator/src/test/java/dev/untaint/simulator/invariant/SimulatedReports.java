package dev.untaint.simulator.invariant;

import dev.untaint.analysis.history.StreamState;
import dev.untaint.analysis.report.ReportPart;
import dev.untaint.analysis.report.block.PartOutput;
import dev.untaint.analysis.report.block.ReportBlock;
import dev.untaint.analysis.report.block.ReportRow;
import dev.untaint.analysis.report.member.MemberList;
import dev.untaint.analysis.report.scan.GroupClosure;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.analysis.report.scan.ScanTasks;
import dev.untaint.analysis.report.scan.ShardAccess;
import dev.untaint.analysis.report.scan.ShardEvaluation;
import dev.untaint.analysis.selection.GroupHistory;
import dev.untaint.analysis.selection.RequestSource;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.message.InspectionMessage;
import dev.untaint.protocol.message.InspectionMessage.EffectState;
import dev.untaint.protocol.message.InspectionMessage.KeyPreview;
import dev.untaint.protocol.message.InspectionMessage.KeyResult;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.workload.ServiceOperation;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs selections and reports on the durable state of a finished run, in place of the admin server and its RPC. */
public final class SimulatedReports implements RequestSource, ShardAccess, ShardEvaluation {
    private final DurableState state;
    private final boolean searchesRepairs;

    /** A row's line is its index. */
    private final List<ReportRow> rows = new ArrayList<>();

    public SimulatedReports(DurableState state) {
        this(state, false);
    }

    /** With {@code searchesRepairs}, a search also finds what the committed repairs have added and undone. */
    public SimulatedReports(DurableState state, boolean searchesRepairs) {
        this.searchesRepairs = searchesRepairs;
        this.state = state;
    }

    public static ReportMemory createMemory() {
        return new ReportMemory(new MemoryBudget(1L << 30));
    }

    GroupHistory openHistory(int group) {
        return openHistory(group, searchesRepairs);
    }

    private GroupHistory openHistory(int group, boolean knowsRepairs) {
        return new GroupHistory(
                state.getHistory(group), state.getTopology(), knowsRepairs ? state.getClosures(group) : List.of(), 0);
    }

    /** Without {@code committed}, it is the part of the plan as it was right before the commit of {@code epoch}. */
    public ReportBlock.Source readPart(ReportPart part, int epoch, boolean committed) {
        return readPart(part, epoch, committed, SimulatedReports::createMemory);
    }

    ReportBlock.Source readPart(ReportPart part, int epoch, boolean committed, Supplier<ReportMemory> memory) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        PartOutput output = new PartOutput(this::encodeRow, block -> bytes.writeBytes(block.encode()));
        for (int group = 0; group < state.getTopology().getGroupCount(); group++) {
            GroupClosure source = readClosure(group, epoch, committed);
            part.produceBlocks(source, source.createScan(new ScanTasks(null), memory.get()), this, output);
        }
        return sink -> ReportBlock.readAll(new ByteArrayInputStream(bytes.toByteArray()), sink);
    }

    GroupClosure readClosure(int group, int epoch, boolean committed) {
        List<Closure> closures = state.getClosures(group);
        Closure closure = closures.get(epoch - 1);
        return new GroupClosure(
                group,
                state.getTopology(),
                state.getHistory(group),
                closure,
                closures.subList(0, epoch - 1),
                committed,
                closure.endOffset(),
                0);
    }

    MemberList createMemberList(List<ReportRow.Member> members) {
        return new MemberList(
                (ids, sink) -> IntStream.range(0, state.getTopology().getGroupCount())
                        .forEach(group -> openHistory(group, true)
                                .forEachMatch(
                                        new Selector(null, 0, Long.MAX_VALUE, ids, null),
                                        (found, _) -> sink.accept(found))),
                this::encodeRow,
                false,
                createMemory(),
                line -> members.add((ReportRow.Member) decodeRow(line)));
    }

    public ReportRow decodeRow(byte[] line) {
        return rows.get(Integer.parseInt(new String(line, StandardCharsets.UTF_8)));
    }

    public byte[] encodeRow(ReportRow row) {
        rows.add(row);
        return Integer.toString(rows.size() - 1).getBytes(StandardCharsets.UTF_8);
    }

    @Override
    public void forEachMatch(Selector selector, GroupHistory.MatchVisitor visitor) {
        IntStream.range(0, state.getTopology().getGroupCount())
                .forEach(group -> openHistory(group).forEachMatch(selector, visitor));
    }

    @Override
    public long[] selectWriterIds(long[] sortedIds) {
        return Arrays.stream(sortedIds)
                .filter(id -> IntStream.range(0, state.getTopology().getGroupCount())
                        .anyMatch(group -> openHistory(group).hasWritten(id)))
                .toArray();
    }

    @Override
    public long findCoveredFromMillis(long retainedFromMillis) {
        return IntStream.range(0, state.getTopology().getGroupCount())
                .mapToLong(group -> openHistory(group).findCoveredFromMillis(retainedFromMillis))
                .max()
                .orElseThrow();
    }

    @Override
    public void awaitRecords(long toMillis) {}

    @Override
    public ShardEvaluation startEvaluation() {
        return this;
    }

    @Override
    public Set<Integer> flushQueryReads(Set<Integer> shardIds) {
        return Set.of();
    }

    @Override
    public List<StreamState> listStreams() {
        return state.getStreams();
    }

    @Override
    public boolean hasReconciler(ShardInfo shard, String effectType) {
        return false;
    }

    @Override
    public boolean mayHaveRules(ShardInfo shard) {
        return false;
    }

    @Override
    public void evaluateKey(
            ShardInfo shard, KeyPreview key, long retainedBytes, Consumer<@Nullable KeyResult> callback) {
        List<InspectionMessage.CleanValue> values = new ArrayList<>();
        for (FeedItem.Compensation compensation : key.compensations()) {
            Value value = compensation.base();
            for (FeedItem.OperationCall call : compensation.operations()) {
                value = call.isAdd()
                        ? Objects.requireNonNull(call.applyAdd(value))
                        : ServiceOperation.valueOf(call.operation()).apply(value, call.argument());
            }
            values.add(new InspectionMessage.CleanValue(value));
        }
        callback.accept(new KeyResult(values, List.of()));
    }

    @Override
    public void evaluateEffect(
            ShardInfo shard, FeedItem.MemberEffect effect, Consumer<@Nullable EffectState> callback) {
        callback.accept(EffectState.PENDING);
    }

    @Override
    public void flush() {}

    @Override
    public Set<ShardInfo> getUnresponsiveShards() {
        return Set.of();
    }
}
