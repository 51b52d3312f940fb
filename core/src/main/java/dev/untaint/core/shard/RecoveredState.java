package dev.untaint.core.shard;

import dev.untaint.core.record.ResubmissionProgress;
import dev.untaint.core.store.Store;
import dev.untaint.core.store.StoreLayout;
import dev.untaint.core.store.StoredEffect;
import dev.untaint.core.store.StoredMarker;
import dev.untaint.core.store.StoredSend;
import dev.untaint.core.store.Table;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** What a shard keeps in memory of its store: everything but the fields. */
record RecoveredState(
        int epoch,
        int finishedEpoch,
        long changedFields,
        Map<Long, StoredSend> sends,
        Map<Long, StoredEffect> effects,
        Set<Long> attemptedEffectIds,
        Map<Long, StoredMarker> markers,
        Map<Long, Long> watermarks,
        ResubmissionProgress resubmission) {

    static RecoveredState read(Store store) {
        Map<Long, Long> repair = readTable(store, Table.REPAIR, StoreLayout.NUMBER_CODEC::decode);
        return new RecoveredState(
                repair.getOrDefault(StoreLayout.REPAIR_EPOCH, 0L).intValue(),
                repair.getOrDefault(StoreLayout.REPAIR_FINISHED_EPOCH, 0L).intValue(),
                repair.getOrDefault(StoreLayout.REPAIR_CHANGED_FIELDS, 0L),
                readTable(store, Table.SEND, StoredSend.CODEC::decode),
                readTable(store, Table.EFFECT, StoredEffect.CODEC::decode),
                readTable(store, Table.ATTEMPT, value -> value).keySet(),
                readTable(store, Table.MARKER, StoredMarker.CODEC::decode),
                readTable(store, Table.WATERMARK, StoreLayout.NUMBER_CODEC::decode),
                readTable(store, Table.RESUBMISSION, StoreLayout.PROGRESS_CODEC::decode)
                        .getOrDefault(0L, ResubmissionProgress.createEmpty(0)));
    }

    private static <T> Map<Long, T> readTable(Store store, Table table, Function<byte[], T> decoder) {
        Map<Long, T> entries = new LinkedHashMap<>();
        store.scan(table.getPrefix(), (key, value) -> {
            entries.put(Table.parseId(key), decoder.apply(value));
            return true;
        });
        return entries;
    }
}
