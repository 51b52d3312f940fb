package dev.untaint.analysis.replay.call;

import dev.untaint.analysis.replay.read.LoadedRecord;
import dev.untaint.analysis.replay.read.RecordReader;
import dev.untaint.analysis.replay.read.RequestIndex;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.Op;
import dev.untaint.model.replay.CallAddress;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the calls of a request whose originals have emitted the same type and payload on the same key. Their effects
 * are paired in order, so a change of one such call can give the emit of another a new partner. Not thread-safe.
 */
final class DuplicateEmits {
    private record EmitKey(String service, String key, String type, ByteBuffer payload) {}

    private final RecordReader records;
    private final Set<String> cachedPaths = new HashSet<>();
    private final Set<Long> cachedDuplicateIds = new HashSet<>();
    private final Map<Long, CallAddress> cachedEmitters = new HashMap<>();
    private @Nullable RequestIndex cachedIndex;

    DuplicateEmits(RecordReader records) {
        this.records = records;
    }

    /** Returns whether another call of {@code requestId} has recorded an emit that equals one of {@code callPath}. */
    boolean hasDuplicate(long requestId, String callPath) {
        RequestIndex index = records.getIndex(requestId);
        if (index.emitOffsets().size() < 2) {
            return false;
        }
        loadRequest(index);
        return cachedPaths.contains(callPath);
    }

    /** Returns whether several calls of {@code requestId} have recorded {@code emitId}. */
    boolean hasSeveralEmitters(long requestId, long emitId) {
        RequestIndex index = records.getIndex(requestId);
        if (index.emitOffsets().size() < 2) {
            return false;
        }
        loadRequest(index);
        return cachedDuplicateIds.contains(emitId);
    }

    /** Returns the first call of {@code requestId} in this group that has recorded {@code emitId}, or null. */
    @Nullable CallAddress findEmitter(long requestId, long emitId) {
        loadRequest(records.getIndex(requestId));
        return cachedEmitters.get(emitId);
    }

    private void loadRequest(RequestIndex index) {
        if (!index.equals(cachedIndex)) {
            loadPaths(index);
            cachedIndex = index;
        }
    }

    private void loadPaths(RequestIndex index) {
        cachedPaths.clear();
        cachedDuplicateIds.clear();
        cachedEmitters.clear();
        Map<EmitKey, String> firstPaths = new HashMap<>();
        index.emitOffsets().forEach((long offset) -> addEmits(records.getRecord(offset), firstPaths));
    }

    private void addEmits(LoadedRecord record, Map<EmitKey, String> firstPaths) {
        String path = record.getCallPath();
        for (Op op : record.ops) {
            if (op instanceof Op.Emit emit) {
                var key = new EmitKey(record.service, record.key, emit.type(), ByteBuffer.wrap(emit.payload()));
                long emitId = Cause.deriveEmitId(record.getStep().request().id(), record.service, record.key, emit);
                cachedEmitters.putIfAbsent(emitId, record.getCallAddress());
                String firstPath = firstPaths.putIfAbsent(key, path);
                if (firstPath != null && !firstPath.equals(path)) {
                    cachedPaths.add(firstPath);
                    cachedPaths.add(path);
                    cachedDuplicateIds.add(emitId);
                }
            }
        }
    }
}
