package dev.untaint.core.resubmission;

import dev.untaint.core.history.Terms;
import dev.untaint.core.record.ByteSlice;
import dev.untaint.core.record.Op;
import java.util.HashMap;
import java.util.Map;

/**
 * Names the emits of one call, so that the nth emit of a type has the same site in an original and in its rerun. The
 * results are relative to the call's request, and {@link #resolveSite} makes them unique in its tree.
 */
public final class EmitSites {
    private final long scope;
    private final long callDigest;
    private final Map<String, Integer> countsByType = new HashMap<>();

    public EmitSites(String service, String key, String handler, String callPath) {
        scope = Terms.ofKey(service, key);
        callDigest = ByteSlice.computeHash(ByteSlice.computeHash(scope, handler), callPath);
    }

    /** Returns a site or scope within the request at {@code requestSite}. 0 stands for none, and stays 0. */
    public static long resolveSite(long requestSite, long relativeSite) {
        return relativeSite == 0 ? 0 : ByteSlice.computeHash(requestSite, Long.toString(relativeSite));
    }

    /** Identifies the service, key and handler of {@code send}. */
    public static long computeTargetDigest(Op.Send send) {
        return ByteSlice.computeHash(Terms.ofKey(send.service(), send.key()), send.handler());
    }

    /** Returns what all emits of the request on the call's key have in common. */
    public long getScope() {
        return scope;
    }

    /** Likewise for the nth send to a handler and key. */
    public long createNextSendSite(String service, String key, String handler) {
        return createNextSite("send " + service + " " + handler + " " + key);
    }

    public long createNextSite(String type) {
        return ByteSlice.computeHash(callDigest, countsByType.merge(type, 1, Integer::sum) + " " + type);
    }
}
