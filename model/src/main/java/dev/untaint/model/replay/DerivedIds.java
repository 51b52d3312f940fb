package dev.untaint.model.replay;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.ByteSlice;
import dev.untaint.model.step.Digests;
import it.unimi.dsi.fastutil.HashCommon;

/** The ids of calls, sends and emits that have no original. They are equal in all repairs, and part of the format. */
public final class DerivedIds {
    private DerivedIds() {}

    /** Returns a negative {@link OutgoingCall#calleeId}. {@code ordinal} counts the earlier calls to the target. */
    public static long deriveCalleeId(String service, String key, String handler, int ordinal) {
        return hashTarget(ordinal, service, key, handler) | Long.MIN_VALUE;
    }

    /** Returns the path of a callee, which seeds its randomness. A corresponding call has its original's. */
    public static String createCalleePath(String callerPath, long calleeId) {
        String name = Long.toString(calleeId);
        return callerPath.isEmpty() ? name : callerPath + "." + name;
    }

    /** Returns the last {@code calleeId} of a path other than the root's. */
    public static long parseCalleeId(String path) {
        return Long.parseLong(path, path.lastIndexOf('.') + 1, path.length(), 10);
    }

    /** {@code ordinal} counts the call's earlier sends with the same target and delay. */
    public static long deriveChildId(
            long requestId, String path, String service, String key, String handler, long delayMillis, int ordinal) {
        long seed = HashCommon.murmurHash3(Digests.deriveSeed(requestId, path) + delayMillis) + ordinal;
        return Ids.createDerived(hashTarget(HashCommon.murmurHash3(seed), service, key, handler));
    }

    /** Returns the id of the new child that replaces the child request {@code abortedId}, which a cutover aborted. */
    public static long deriveReplacementId(long abortedId) {
        return Ids.createDerived(HashCommon.murmurHash3(abortedId));
    }

    /** {@code ordinal} counts the call's earlier emits of {@code type}. */
    public static long deriveEffectId(long requestId, String path, String type, int ordinal) {
        return Ids.createDerived(
                ByteSlice.computeHash(HashCommon.murmurHash3(Digests.deriveSeed(requestId, path) + ordinal), type));
    }

    private static long hashTarget(long seed, String service, String key, String handler) {
        return ByteSlice.computeHash(ByteSlice.computeHash(ByteSlice.computeHash(seed, service), key), handler);
    }
}
