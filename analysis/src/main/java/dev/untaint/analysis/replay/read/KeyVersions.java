package dev.untaint.analysis.replay.read;

import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.replay.access.StepAccesses;
import dev.untaint.model.record.Value;
import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.model.step.Limits;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** All retained versions of all fields of a key, which a get_all needs to run again. Not thread-safe. */
public final class KeyVersions {
    private static final int FIELD_BYTES = 200;
    private static final int VERSION_BYTES = 40;

    /** Value i holds before offset i, and the last one after all. */
    private record Versions(LongArrayList offsets, List<Value> values) {
        Value getValueBefore(long offset) {
            int index = Arrays.binarySearch(offsets.elements(), 0, offsets.size(), offset);
            return values.get(index < 0 ? ~index : index);
        }
    }

    private final KeyName key;
    private final MemoryBudget budget;
    private final Map<String, Versions> versionsByField = new HashMap<>();
    private long loadedOffset;
    private long byteCount;

    /** What the partition has counted of {@link #byteCount}. */
    private long countedBytes;

    public KeyVersions(ReplayContext context, RecordReader records, KeyName key) {
        this.key = key;
        budget = context.memory.budget;
        // The snapshot is read first, so that any write that it has is found afterwards.
        Map<String, Value> latest = context.expiredFields.listFields(key);
        loadWrites(records, context.history.getEndOffset());
        latest.forEach(this::getVersions);
    }

    /** Adds the writes before {@code endOffset} that it lacks. */
    public void loadWrites(RecordReader records, long endOffset) {
        if (endOffset <= loadedOffset) {
            return;
        }
        records.reader.visitOffsets(Index.KEY, key.term(), true, loadedOffset, endOffset, offset -> {
            LoadedRecord record = records.findRecord(key, offset);
            (record == null ? StepAccesses.NONE : record.getAccesses()).fields().forEach((field, access) -> {
                if (access.recordedBefore() != null && access.recordedAfter() != null) {
                    Versions versions = getVersions(field, access.recordedBefore());
                    versions.offsets.add(offset);
                    versions.values.add(access.recordedAfter());
                    byteCount += budget.countHeapBytes(VERSION_BYTES + Limits.getValueBytes(access.recordedAfter()));
                }
            });
            records.reserveMemory(byteCount - countedBytes);
            return true;
        });
        loadedOffset = endOffset;
    }

    private Versions getVersions(String field, Value firstValue) {
        return versionsByField.computeIfAbsent(field, _ -> {
            byteCount += budget.countHeapBytes(FIELD_BYTES + Limits.getValueBytes(firstValue));
            return new Versions(new LongArrayList(1), new ArrayList<>(List.of(firstValue)));
        });
    }

    /** Returns the growth since the last call. */
    public long drainAllocatedBytes() {
        long growthBytes = byteCount - countedBytes;
        countedBytes = byteCount;
        return growthBytes;
    }

    /** Returns a new map, which also has the absent fields that are written at some time. */
    public Map<String, Value> getValuesBefore(long offset) {
        Map<String, Value> values = HashMap.newHashMap(versionsByField.size());
        versionsByField.forEach((field, versions) -> values.put(field, versions.getValueBefore(offset)));
        return values;
    }
}
