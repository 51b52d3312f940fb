package dev.untaint.simulator.workload;

import java.nio.charset.StandardCharsets;

/** The kinds of effects. */
public enum EffectType {
    /** Has no compensator. */
    PAYOUT,
    /** Has a compensator. */
    RESERVATION,
    /** Has a reconciler. */
    TRANSFER,
    /** Has a result, which a child request gets. */
    CHARGE;

    public static byte[] encodePayload(long number) {
        return Long.toString(number).getBytes(StandardCharsets.UTF_8);
    }

    public static long decodePayload(byte[] payload) {
        return Long.parseLong(new String(payload, StandardCharsets.UTF_8));
    }
}
