package dev.untaint.analysis.report.change;

import dev.untaint.analysis.history.StreamState;
import dev.untaint.analysis.report.block.PartOutput;
import dev.untaint.analysis.report.block.ReportBlock;
import dev.untaint.analysis.report.block.RowBlock.Kind;
import dev.untaint.analysis.report.block.TopField;
import dev.untaint.analysis.report.scan.BudgetedIdSet;
import dev.untaint.analysis.report.scan.ClosureScan;
import dev.untaint.analysis.report.scan.GroupClosure;
import dev.untaint.analysis.report.scan.ScanTasks;
import dev.untaint.analysis.report.scan.ShardAccess;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.topology.ShardInfo;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lists what a repair changes in one log group: from the shards' records once it has committed, and before that from a
 * replay of the closure, whose operations, rules and effects the shards evaluate. It runs once, in parallel tasks.
 */
public final class ChangeScan {
    /** A scan of all these also finds the top fields. */
    public static final Set<Kind> SUMMARY_KINDS = Set.of(Kind.CHANGE, Kind.EFFECT, Kind.VIOLATION);

    /** {@code newKey} is the key of a compensation record, if that is the key's first. */
    private record ShardRecord(
            ShardInfo shard,
            StreamRecord.RepairRecord record,
            @Nullable String newKey) {}

    private final GroupClosure source;
    private final ClosureScan scan;
    private final ShardAccess shards;
    private final Set<Kind> kinds;
    private final PartOutput output;
    private final NavigableSet<TopField> topFields = new TreeSet<>(TopField.ORDER);
    private final Set<ShardInfo> unresponsiveShards = ConcurrentHashMap.newKeySet();

    public ChangeScan(GroupClosure source, ClosureScan scan, ShardAccess shards, Set<Kind> kinds, PartOutput output) {
        this.source = source;
        this.scan = scan;
        this.shards = shards;
        this.kinds = EnumSet.copyOf(kinds);
        this.output = output;
    }

    public void run() {
        if (source.committed()) {
            addUnfinishedShardGaps();
            scanRecords();
        } else {
            scanPlan();
        }
        ChangeRows rows = new ChangeRows(shards, kinds, output);
        if (kinds.contains(Kind.EFFECT)) {
            try (var effectIds = new BudgetedIdSet(scan.memory())) {
                source.forEachWithheldEffect((shard, withheld) -> {
                    if (effectIds.add(withheld.effectId())) {
                        rows.addWithheldEffect(shard, withheld);
                    }
                });
            }
        }
        unresponsiveShards.stream()
                .sorted(Comparator.comparingInt(ShardInfo::id))
                .forEach(shard ->
                        rows.addViolation(shard, null, "not evaluated: " + new ReportBlock.Gap(shard).reason()));
        unresponsiveShards.forEach(shard -> output.addBlock(new ReportBlock.Gap(shard)));
        output.addBlock(new ReportBlock.TopFields(List.copyOf(topFields)));
        rows.finish();
    }

    private boolean ranksFields() {
        return kinds.equals(SUMMARY_KINDS);
    }

    /**
     * A repair is done without a shard that is down and has no feed, and that shard cancels the effects of expired
     * requests only after its restart. This must precede the scan, during which the shard may finish.
     */
    private void addUnfinishedShardGaps() {
        if (!kinds.contains(Kind.EFFECT) || !source.closure().selector().hasDefaultStart()) {
            return;
        }
        shards.listStreams().stream()
                .filter(stream ->
                        stream.summary().finishedEpoch() < source.closure().epoch() && mayHavePendingEffects(stream))
                .forEach(stream ->
                        output.addBlock(new ReportBlock.Gap(source.topology().getShard(stream.shardId()))));
    }

    /** After a crash, the summary can be older than the last records. A retired service's shards may never restart. */
    private boolean mayHavePendingEffects(StreamState stream) {
        String service = source.topology().getShard(stream.shardId()).service();
        return stream.summary().pendingEffects() > 0
                || (!stream.released() && !source.topology().isRetired(service));
    }

    private void visitKeys(Consumer<ScanTasks.Results<List<ClosurePreview.Field>>> visitor) {
        if (scan.closure().engineRun() == null) {
            ClosurePreview.visitKeys(scan, visitor);
        } else {
            RevisionPreview.visitKeys(scan, visitor);
        }
    }

    private void scanRecords() {
        // The replay is first, since it needs the most of the memory budget.
        if (ranksFields() && source.isReplayable()) {
            visitKeys(keys -> keys.forEach(this::rankFields));
        }
        try (var reconciledKeys = new ReconciledKeys(scan.memory())) {
            writeRecordRows(reconciledKeys);
            if (kinds.contains(Kind.VIOLATION)) {
                reconciledKeys.addKeysOfChildren(source);
            }
            reconciledKeys.removeCompensatedKeys(source);
            ChangeRows rows = new ChangeRows(shards, kinds, output);
            reconciledKeys.forEachKey(rows::checkRules);
            unresponsiveShards.addAll(rows.finish());
        }
    }

    private void writeRecordRows(ReconciledKeys reconciledKeys) {
        ScanTasks.ChunkBuffer<ShardRecord> records =
                scan.tasks().createChunkBuffer(chunk -> writeRows(chunk::forEach, ChangeScan::addRecord));
        Map<ShardInfo, String> lastKeys = new HashMap<>();
        source.forEachRecord(StreamRecord.RepairRecord.class, (shard, record) -> {
            if (kinds.contains(Kind.VIOLATION) && record instanceof StreamRecord.EffectsPaired paired) {
                reconciledKeys.addPairings(shard, paired);
            }
            // The records of one key are consecutive in its stream.
            String key = record instanceof StreamRecord.Compensated compensated ? compensated.key() : null;
            boolean isNewKey = key != null && !key.equals(lastKeys.put(shard, key));
            records.add(
                    new ShardRecord(shard, record, isNewKey ? key : null), StreamRecord.CODEC.encode(record).length);
        });
        records.flush();
    }

    private static void addRecord(ChangeRows rows, ShardRecord item) {
        rows.addRecord(item.shard, item.record);
        if (item.newKey != null) {
            rows.checkRules(item.shard, item.newKey);
        }
    }

    private void scanPlan() {
        Map<String, Long> reconcilerCounts = new ConcurrentSkipListMap<>();
        Consumer<String> onReconciler = service -> reconcilerCounts.merge(service, 1L, Long::sum);
        Consumer<ScanTasks.Results<ClosurePreview.Effect>> effectWriter =
                effects -> writeRows(effects, (rows, effect) -> rows.addPlannedEffect(effect, onReconciler));
        boolean needsKeys = !kinds.equals(Set.of(Kind.EFFECT));
        if (kinds.equals(Set.of(Kind.CHANGE))) {
            visitKeys(keys -> writeRows(keys, this::addPlannedKey));
        } else if (scan.closure().engineRun() != null) {
            PartOutput effectOutput = kinds.contains(Kind.EFFECT) ? output : new PartOutput(output.encoder(), _ -> {});
            unresponsiveShards.addAll(PairingRows.writePlannedRows(scan, shards, effectOutput, onReconciler));
            if (needsKeys) {
                visitKeys(keys -> writeRows(keys, this::addPlannedKey));
            }
        } else if (!needsKeys) {
            ClosurePreview.visitEffects(scan, effectWriter);
        } else {
            ClosurePreview.visitAll(scan, effectWriter, keys -> writeRows(keys, this::addPlannedKey));
        }
        if (kinds.contains(Kind.VIOLATION)) {
            ChangeRows.writeUnevaluatedRows(reconcilerCounts, "reconcilers that run after the commit", output);
        }
    }

    private void addPlannedKey(ChangeRows rows, List<ClosurePreview.Field> fields) {
        rankFields(fields);
        rows.addPlannedKey(fields);
    }

    private <T> void writeRows(ScanTasks.Results<T> results, BiConsumer<ChangeRows, T> action) {
        ChangeRows rows = new ChangeRows(shards, kinds, output);
        results.forEach(result -> action.accept(rows, result));
        unresponsiveShards.addAll(rows.finish());
    }

    private void rankFields(List<ClosurePreview.Field> fields) {
        for (ClosurePreview.Field field : fields) {
            if (field.taintedRequests() > 0 && ranksFields()) {
                rankField(new TopField(field.shard().service(), field.key(), field.field(), field.taintedRequests()));
            }
        }
    }

    private synchronized void rankField(TopField field) {
        topFields.add(field);
        if (topFields.size() > TopField.COUNT) {
            topFields.pollLast();
        }
    }
}
