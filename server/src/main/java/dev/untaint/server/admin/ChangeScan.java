package dev.untaint.server.admin;

import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.trace.ClosurePreview;
import dev.untaint.core.trace.ClosureScan;
import dev.untaint.core.trace.ScanTasks;
import dev.untaint.server.admin.RowBlock.Kind;
import dev.untaint.server.replica.ShardInspector;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lists what a repair changes in one log group: from the shards' records once it has committed, and before that from a
 * replay of the closure, whose operations, rules and effects the shards evaluate. It runs once, in parallel tasks.
 */
final class ChangeScan {
    static final int TOP_FIELD_COUNT = 20;

    /** A field that tainted members. */
    record TopField(String service, String key, String field, long taintedRequests) {
        /** The field that tainted most is first. Names decide ties, so that the order of the tasks does not. */
        static final Comparator<TopField> ORDER = Comparator.comparingLong(TopField::taintedRequests)
                .reversed()
                .thenComparing(TopField::service)
                .thenComparing(TopField::key)
                .thenComparing(TopField::field);
    }

    /** {@code newKey} is the key of a compensation record, if that is the key's first. */
    private record ShardRecord(
            ShardInfo shard,
            StreamRecord.RepairRecord record,
            @Nullable String newKey) {}

    private final GroupClosure source;
    private final ClosureScan scan;
    private final ShardInspector shards;
    private final Set<Kind> kinds;
    private final Consumer<RowBlock> sink;
    private final NavigableSet<TopField> topFields = new TreeSet<>(TopField.ORDER);
    private final Set<ShardInfo> silentShards = ConcurrentHashMap.newKeySet();

    ChangeScan(GroupClosure source, ClosureScan scan, ShardInspector shards, Set<Kind> kinds, Consumer<RowBlock> sink) {
        this.source = source;
        this.scan = scan;
        this.shards = new SharedInspector(shards);
        this.kinds = EnumSet.copyOf(kinds);
        this.sink = sink;
    }

    void run() {
        if (source.committed()) {
            scanRecords();
        } else {
            scanPlan();
        }
        ChangeRows rows = new ChangeRows(shards, kinds, sink);
        silentShards.stream()
                .sorted(Comparator.comparingInt(ShardInfo::id))
                .forEach(
                        shard -> rows.addViolation(shard, null, "not evaluated: " + ReportGaps.describeSilence(shard)));
        silentShards.forEach(shard -> sink.accept(ReportGaps.createSilent(shard)));
        topFields.forEach(rows::addTopField);
        rows.finish();
    }

    private void scanRecords() {
        // The replay is first, since only it can exceed the memory budget.
        if (kinds.contains(Kind.TOP_FIELD) && source.isReplayable()) {
            ClosurePreview.visitKeys(scan, keys -> keys.forEach(this::rankFields));
        }
        ScanTasks.ChunkBuffer<ShardRecord> records =
                scan.tasks().createChunkBuffer(chunk -> writeRows(chunk::forEach, ChangeScan::addRecord));
        Map<ShardInfo, String> lastKeys = new HashMap<>();
        source.forEachRecord(StreamRecord.RepairRecord.class, (shard, record) -> {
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
        if (kinds.stream().anyMatch(kind -> kind != Kind.EFFECT)) {
            ClosurePreview.visitKeys(scan, keys -> writeRows(keys, this::addPlannedKey));
        }
        if (kinds.contains(Kind.EFFECT)) {
            ClosurePreview.visitEffects(scan, effects -> writeRows(effects, ChangeRows::addPlannedEffect));
        }
    }

    private void addPlannedKey(ChangeRows rows, List<ClosurePreview.Field> fields) {
        rankFields(fields);
        rows.addPlannedKey(fields);
    }

    private <T> void writeRows(ScanTasks.Results<T> results, BiConsumer<ChangeRows, T> action) {
        ChangeRows rows = new ChangeRows(shards, kinds, sink);
        results.forEach(result -> action.accept(rows, result));
        silentShards.addAll(rows.finish());
    }

    private void rankFields(List<ClosurePreview.Field> fields) {
        for (ClosurePreview.Field field : fields) {
            if (field.taintedRequests() > 0 && kinds.contains(Kind.TOP_FIELD)) {
                rankField(new TopField(field.shard().service(), field.key(), field.field(), field.taintedRequests()));
            }
        }
    }

    private synchronized void rankField(TopField field) {
        topFields.add(field);
        if (topFields.size() > TOP_FIELD_COUNT) {
            topFields.pollLast();
        }
    }
}
