package dev.untaint.model.record;

import dev.untaint.model.id.Stamp;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.charset.StandardCharsets;

/**
 * The term of each {@code Index}. The functions are part of the stored format. Keys hash with the service's name, not
 * the shard, so a term stays the same if its key moves.
 */
public final class Terms {
    public static final int HASH_BITS = 40;
    public static final int FIELD_TERM_BITS = 56;

    private Terms() {}

    /** Request terms never collide. */
    public static long ofRequest(long requestId) {
        return requestId;
    }

    /** Returns the term of both {@code Index#KEY} and {@code Index#KEY_SCAN}. */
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
        return ofField(keyTerm, field.getBytes(StandardCharsets.UTF_8));
    }

    public static long ofField(long keyTerm, byte[] field) {
        ByteSlice slice = new ByteSlice();
        slice.wrap(field, 0, field.length);
        return ofField(keyTerm, slice);
    }

    /**
     * Timelines are sorted by this term, whose upper bits depend only on the field's name. An attack taints few names,
     * so the timelines that a repair needs are close to each other. Those bits are never all 0.
     */
    public static long ofField(long keyTerm, ByteSlice field) {
        long nameHash = Math.max(1, field.computeHash(0) >>> (Long.SIZE - FIELD_TERM_BITS + HASH_BITS));
        return (nameHash << HASH_BITS) | shortenTerm(field.computeHash(keyTerm));
    }

    /** Returns the term of the timeline of a key's get_alls, which differs from that of every field. */
    public static long ofKeyScans(long keyTerm) {
        return shortenTerm(keyTerm);
    }

    /** Returns a hash of {@link #HASH_BITS} bits. */
    public static long shortenTerm(long term) {
        return HashCommon.murmurHash3(term) >>> (Long.SIZE - HASH_BITS);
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

    /** Returns the term of a key's replay records in {@code Index#REPAIR}. It is greater than that of any epoch. */
    public static long ofKeyRevisions(long keyTerm) {
        return (1L << HASH_BITS) | shortenTerm(keyTerm);
    }

    /** Like {@link #ofKeyRevisions}, for the revisions that a shard has appended for a run. */
    public static long ofRunRevisions(Stamp runId, int shardId) {
        return (2L << HASH_BITS)
                | shortenTerm(
                        HashCommon.murmurHash3(HashCommon.murmurHash3(runId.term()) + runId.sequence()) + shardId);
    }

    /** Like {@link #ofKeyRevisions}, for all revisions and releases of child requests without an original. */
    public static long ofNewChildren() {
        return 3L << HASH_BITS;
    }

    /**
     * Like {@link #ofKeyRevisions}, for the first steps of the consequences of a request's effects, and for the
     * releases that replace those effects.
     */
    public static long ofConsequences(long requestId) {
        return (4L << HASH_BITS) | shortenTerm(requestId);
    }

    /** Like {@link #ofConsequences}, for all requests. */
    public static long ofAllConsequences() {
        return 5L << HASH_BITS;
    }

    /** Repair terms never collide. */
    public static long ofRepair(int epoch) {
        return epoch;
    }

    public static long hashService(String service) {
        return ByteSlice.computeHash(0, service);
    }
}
