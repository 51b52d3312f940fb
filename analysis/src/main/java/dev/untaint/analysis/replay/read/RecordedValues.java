package dev.untaint.analysis.replay.read;

import dev.untaint.analysis.history.FieldVersions;
import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.replay.access.StepAccesses;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Terms;
import dev.untaint.model.record.Value;
import dev.untaint.model.step.Limits;
import dev.untaint.model.store.StoredField;
import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/** Finds what the store held at any offset, also if the last write has expired. One thread uses it at a time. */
public final class RecordedValues {
    private static final int CACHE_SLOTS = 256;
    private static final int MAX_CACHED_VALUE_BYTES = 1 << 10;

    private record CachedVersion(KeyName key, String field, StoredField stored) {}

    private final ReplayContext context;
    private final RecordReader records;
    private final @Nullable CachedVersion[] cache = new CachedVersion[CACHE_SLOTS];

    public RecordedValues(ReplayContext context, RecordReader records) {
        this.context = context;
        this.records = records;
    }

    /** Returns the value of {@code field} before {@code record}. */
    public Value getValueBefore(KeyName key, String field, LoadedRecord record) {
        StepAccesses.FieldAccess access = record.getAccesses().fields().get(field);
        return access != null && access.recordedBefore() != null
                ? access.recordedBefore()
                : getFieldBefore(key, field, record.offset).value();
    }

    /** Returns the value before {@code record} of the field that it reads with {@code get}. */
    public Value getValueBefore(KeyName key, Op.Get get, LoadedRecord record) {
        if (get.version() == 0) {
            return Value.ABSENT;
        }
        int slot = HashCommon.mix(Long.hashCode(key.term()) + get.field().hashCode()) & (CACHE_SLOTS - 1);
        CachedVersion cached = cache[slot];
        if (cached != null
                && cached.stored.version() == get.version()
                && cached.key.equals(key)
                && cached.field.equals(get.field())) {
            return cached.stored.value();
        }
        Value value = getValueBefore(key, get.field(), record);
        if (Limits.getValueBytes(value) <= MAX_CACHED_VALUE_BYTES) {
            cache[slot] = new CachedVersion(key, get.field(), new StoredField(get.version(), value));
        }
        return value;
    }

    /** The version is 0 if the last write has expired, and a later one follows. */
    public StoredField getFieldBefore(KeyName key, String field, long offset) {
        var versions = new FieldVersions(records.reader, context.topology, key.service(), key.key(), field);
        FieldVersions.FieldVersion version = versions.findVersionBefore(offset);
        if (version != null) {
            return StoredField.create(version.position(), version.value());
        }
        // The snapshot is read first, so that any write that it has is found afterwards.
        StoredField latest = context.expiredFields.getField(key, field);
        Value[] next = {null};
        records.reader.visitOffsets(
                Index.FIELD, Terms.ofField(key.term(), field), true, offset, Long.MAX_VALUE, later -> {
                    LoadedRecord record = records.findRecord(key, later);
                    StepAccesses.FieldAccess access = record == null
                            ? null
                            : record.getAccesses().fields().get(field);
                    if (access != null && access.recordedBefore() != null) {
                        next[0] = access.recordedBefore();
                    }
                    return next[0] == null;
                });
        return next[0] == null ? latest : new StoredField(0, next[0]);
    }
}
