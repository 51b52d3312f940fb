package dev.untaint.shard.stream;

import dev.untaint.model.store.Mutation;
import dev.untaint.model.store.Store;
import dev.untaint.model.store.StoreLayout;
import dev.untaint.model.store.Table;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * The small tables of a store. The owners of the others read them with a {@link TableScan}.
 */
public record RecoveredState(
        int epoch,
        int finishedEpoch,
        long changedFields,
        Map<Long, Long> watermarks,
        long timestampLimitMillis,
        long attemptWatermark,
        Map<Long, String> codeVersions,
        Map<Long, String> startedVersions) {

    /** Also deletes what an earlier session has spilled. Only for a task of the {@link StoreWriter}. */
    static RecoveredState read(Store store) {
        deleteQueues(store);
        Map<Long, Long> repair = readTable(store, Table.REPAIR, StoreLayout.NUMBER_CODEC::decode);
        Map<Long, Long> clock = readTable(store, Table.CLOCK, StoreLayout.NUMBER_CODEC::decode);
        return new RecoveredState(
                repair.getOrDefault(StoreLayout.REPAIR_EPOCH, 0L).intValue(),
                repair.getOrDefault(StoreLayout.REPAIR_FINISHED_EPOCH, 0L).intValue(),
                repair.getOrDefault(StoreLayout.REPAIR_CHANGED_FIELDS, 0L),
                readTable(store, Table.WATERMARK, StoreLayout.NUMBER_CODEC::decode),
                clock.getOrDefault(StoreLayout.CLOCK_LIMIT_MILLIS, 0L),
                clock.getOrDefault(StoreLayout.CLOCK_ATTEMPT_WATERMARK, 0L),
                readTexts(store, Table.CODE_VERSION),
                readTexts(store, Table.STARTED_VERSION));
    }

    private static Map<Long, String> readTexts(Store store, Table table) {
        return readTable(store, table, value -> new String(value, StandardCharsets.UTF_8));
    }

    private static <T> Map<Long, T> readTable(Store store, Table table, Function<byte[], T> decoder) {
        Map<Long, T> entries = new LinkedHashMap<>();
        store.scan(table.getPrefix(), (key, value) -> {
            entries.put(Table.parseId(key), decoder.apply(value));
            return true;
        });
        return entries;
    }

    /** Deletes the queues of earlier sessions. */
    private static void deleteQueues(Store store) {
        byte[] prefix = Table.QUEUE.getPrefix();
        byte[] startKey = prefix;
        while (true) {
            List<Mutation> deletions = new ArrayList<>();
            store.scanFrom(prefix, startKey, (key, _) -> {
                deletions.add(new Mutation(key, null));
                return deletions.size() < TableScan.PAGE_ENTRIES;
            });
            if (deletions.isEmpty()) {
                return;
            }
            store.write(deletions, store.getAppliedPosition());
            byte[] lastKey = deletions.getLast().key();
            startKey = Arrays.copyOf(lastKey, lastKey.length + 1); // The least key after it.
        }
    }
}
