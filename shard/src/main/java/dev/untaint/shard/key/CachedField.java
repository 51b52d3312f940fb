package dev.untaint.shard.key;

import dev.untaint.model.record.Value;
import org.jspecify.annotations.Nullable;

/**
 * One field of a {@link KeyState}. An integer is stored in place, so writing one leaves no object for the collector to
 * copy: see journal/tail-latency.md.
 */
final class CachedField {
    private static final int OVERHEAD_BYTES = 130;

    final String name;

    /** The next field of the key. */
    @Nullable CachedField next;

    private long position;
    private long number;
    private byte @Nullable [] content;
    private boolean present;

    CachedField(String name) {
        this.name = name;
    }

    /** Returns the position of the last write, which may have been a delete. */
    long getPosition() {
        return position;
    }

    boolean isPresent() {
        return present;
    }

    Value getValue() {
        if (!present) {
            return Value.ABSENT;
        }
        return content == null ? new Value.Int(number) : new Value.Bytes(content);
    }

    /** Returns an upper bound of the heap that the field uses. */
    long getBytes() {
        return OVERHEAD_BYTES + (long) name.length() + (content == null ? Long.BYTES : content.length);
    }

    void setValue(Value value, long writePosition) {
        position = writePosition;
        present = !(value instanceof Value.Absent);
        if (value instanceof Value.Int(long integer)) {
            number = integer;
        }
        if (value instanceof Value.Bytes(byte[] bytes)) {
            content = bytes;
        } else if (content != null) {
            // Even a store of null makes the next young collection scan this object.
            content = null;
        }
    }
}
