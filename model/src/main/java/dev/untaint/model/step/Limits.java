package dev.untaint.model.step;

import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.Value;
import java.nio.charset.StandardCharsets;

/**
 * The limits on input.
 *
 * @param maxKeyBytes for a key, a field name and a principal
 * @param maxInputBytes for the input of a call or a child request, and for an effect's payload
 * @param maxCallsPerRequest without the root
 * @param maxCallDepth the root has depth 0
 * @param maxStepBytes for the record of one step, which holds the value before each write too
 * @param maxScanBytes for the values that one get_all returns, and for those that a step's at_least ops load
 */
public record Limits(
        int maxKeyBytes,
        int maxValueBytes,
        int maxInputBytes,
        int maxFieldsPerKey,
        int maxCallsPerRequest,
        int maxCallDepth,
        int maxStepBytes,
        int maxScanBytes) {
    public static final Limits DEFAULTS = new Limits(1 << 10, 1 << 20, 8 << 20, 100_000, 10_000, 64);

    /** For the output of one call, and the default of {@link #maxStepBytes}. */
    public static final int MAX_STEP_BYTES = 32 << 20;

    private static final int DEFAULT_MAX_SCAN_BYTES = 64 << 20;
    /** A repair can restore any number of fields, and a get_all holds them all in memory. */
    private static final int MAX_RESTORED_SCAN_FIELDS = 1 << 20;

    public static final long MAX_SLEEP_MILLIS = 600_000;
    static final long MAX_DELAY_MILLIS = 3_650 * 86_400_000L;

    /** Creates limits with the default sizes of a step and of a scan. */
    public Limits(
            int maxKeyBytes,
            int maxValueBytes,
            int maxInputBytes,
            int maxFieldsPerKey,
            int maxCallsPerRequest,
            int maxCallDepth) {
        this(
                maxKeyBytes,
                maxValueBytes,
                maxInputBytes,
                maxFieldsPerKey,
                maxCallsPerRequest,
                maxCallDepth,
                MAX_STEP_BYTES,
                DEFAULT_MAX_SCAN_BYTES);
    }

    /** Returns a copy with other values for the limits whose checks depend on stored state. */
    public Limits withStateLimits(int fieldsPerKey, int valueBytes, int scanBytes, int stepBytes) {
        return new Limits(
                maxKeyBytes,
                valueBytes,
                maxInputBytes,
                fieldsPerKey,
                maxCallsPerRequest,
                maxCallDepth,
                stepBytes,
                scanBytes);
    }

    public int getMaxScanFields() {
        return Math.max(maxFieldsPerKey, MAX_RESTORED_SCAN_FIELDS);
    }

    /** Returns the length of {@code name} in UTF-8. */
    public int checkName(String kind, String name) {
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
        checkNameBytes(kind, bytes);
        return (int) bytes;
    }

    public void checkNameBytes(String kind, long bytes) {
        check(kind, bytes, "max_key_bytes", maxKeyBytes);
    }

    void checkValue(Value value) {
        if (value instanceof Value.Bytes(byte[] bytes)) {
            check("value", bytes.length, "max_value_bytes", maxValueBytes);
        }
    }

    /** Checks a call by the call with {@code callerPath}. {@code callCount} includes it. */
    public void checkCall(String callerPath, boolean queryCaller, CallTarget target, long callCount) {
        check("call count", callCount, "max_calls_per_request", maxCallsPerRequest);
        int depth = callerPath.isEmpty() ? 1 : 2;
        for (int index = 0; index < callerPath.length(); index++) {
            depth += callerPath.charAt(index) == '.' ? 1 : 0;
        }
        check("call depth", depth, "max_call_depth", maxCallDepth);
        if (queryCaller && !target.queryHandler()) {
            throw new StepException(
                    Outcome.INVALID_REQUEST, "a query cannot call the command handler " + target.handler());
        }
    }

    public void checkInput(String kind, byte[] input) {
        check(kind, input.length, "max_request_body_bytes", maxInputBytes);
        // Even the record of a failed step holds its call's input.
        check(kind, input.length, "max_step_bytes", MAX_STEP_BYTES);
    }

    /** Throws {@link StepException} unless {@code amount} is between 0 and {@code limit}. */
    public static void check(String kind, long amount, String limitName, long limit) {
        if (amount < 0) {
            throw new StepException(Outcome.INVALID_REQUEST, kind + " must not be negative, but is " + amount);
        }
        if (amount > limit) {
            throw new StepException(
                    Outcome.INVALID_REQUEST, kind + " exceeds the limit " + limitName + ": " + amount + " > " + limit);
        }
    }

    static long countUtf8Bytes(String name) {
        return name.getBytes(StandardCharsets.UTF_8).length;
    }

    /** Returns what {@code value} counts against the limits. */
    public static int getValueBytes(Value value) {
        return value instanceof Value.Bytes(byte[] content) ? content.length : Long.BYTES;
    }
}
