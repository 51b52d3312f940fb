package dev.untaint.core.history;

import dev.untaint.core.record.ByteSlice;
import dev.untaint.core.record.TraceId;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * The term of each {@link Index}. The functions are part of the stored format. Keys hash with the service's name, not
 * the shard, so a term stays the same if its key moves.
 */
public final class Terms {
    private Terms() {}

    /** Request terms never collide. */
    public static long ofRequest(long requestId) {
        return requestId;
    }

    /** Returns the term of both {@link Index#KEY} and {@link Index#KEY_SCAN}. */
    public static long ofKey(String service, String key) {
        return ByteSlice.computeHash(hashService(service), key);
    }

    public static long ofKey(long serviceHash, ByteSlice key) {
        return key.computeHash(serviceHash);
    }

    public static long ofField(String service, String key, String field) {
        return ofField(ofKey(service, key), field);
    }

    public static long ofField(long keyTerm, String field) {
        return ByteSlice.computeHash(keyTerm, field);
    }

    public static long ofField(long keyTerm, byte[] field) {
        return ByteSlice.computeHash(keyTerm, field);
    }

    public static long ofField(long keyTerm, ByteSlice field) {
        return field.computeHash(keyTerm);
    }

    public static long ofPrincipal(String principal) {
        return ByteSlice.computeHash(0, principal);
    }

    public static long ofPrincipal(ByteSlice principal) {
        return principal.computeHash(0);
    }

    public static long ofTrace(TraceId traceId) {
        return HashCommon.murmurHash3(traceId.high()) ^ traceId.low();
    }

    /** Repair terms never collide. */
    public static long ofRepair(int epoch) {
        return epoch;
    }

    public static long hashService(String service) {
        return ByteSlice.computeHash(0, service);
    }
}
