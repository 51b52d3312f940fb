package dev.untaint.core.shard;

import dev.untaint.core.record.Outcome;
import dev.untaint.core.record.Value;

/**
 * The limits on input.
 *
 * @param maxKeyBytes for a key, a field name and a principal
 * @param maxInputBytes for the input of a call or a child request, and for an effect's payload
 * @param maxCallsPerRequest without the root
 * @param maxCallDepth the root has depth 0
 */
public record Limits(
        int maxKeyBytes,
        int maxValueBytes,
        int maxInputBytes,
        int maxFieldsPerKey,
        int maxCallsPerRequest,
        int maxCallDepth) {
    public static final Limits DEFAULTS = new Limits(1 << 10, 1 << 20, 8 << 20, 100_000, 10_000, 64);

    /** For the record of one step, and for the output of one call. */
    static final int MAX_STEP_BYTES = 32 << 20;
    /** For the fields that one get_all returns. */
    static final int MAX_SCAN_BYTES = 64 << 20;

    static final long MAX_SLEEP_MILLIS = 600_000;
    static final long MAX_DELAY_MILLIS = 3_650 * 86_400_000L;

    void checkName(String kind, String name) {
        long bytes = name.length();
        for (int index = 0; index < name.length(); index++) {
            char unit = name.charAt(index);
            if (unit < 0x80) {
                continue;
            }
            if (Character.isSupplementaryCodePoint(name.codePointAt(index))) {
                index++;
            } else if (Character.isSurrogate(unit)) {
                // UTF-8 would map two different names to one entry of the store.
                throw new StepException(Outcome.INVALID_REQUEST, kind + " has an unpaired surrogate at index " + index);
            }
            bytes += unit < 0x800 ? 1 : 2;
        }
        check(kind, bytes, "max_key_bytes", maxKeyBytes);
    }

    void checkValue(Value value) {
        if (value instanceof Value.Bytes(byte[] bytes)) {
            check("value", bytes.length, "max_value_bytes", maxValueBytes);
        }
    }

    void checkInput(String kind, byte[] input) {
        check(kind, input.length, "max_request_body_bytes", maxInputBytes);
    }

    /** Throws {@link StepException} unless {@code amount} is between 0 and {@code limit}. */
    static void check(String kind, long amount, String limitName, long limit) {
        if (amount < 0) {
            throw new StepException(Outcome.INVALID_REQUEST, kind + " must not be negative, but is " + amount);
        }
        if (amount > limit) {
            throw new StepException(
                    Outcome.INVALID_REQUEST, kind + " exceeds the limit " + limitName + ": " + amount + " > " + limit);
        }
    }
}
