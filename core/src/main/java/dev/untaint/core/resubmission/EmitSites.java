package dev.untaint.core.resubmission;

import dev.untaint.core.history.Terms;
import dev.untaint.core.record.ByteSlice;
import java.util.HashMap;
import java.util.Map;

/** Names the emits of one call, so that the nth emit of a type has the same site in an original and in its rerun. */
public final class EmitSites {
    private final long callDigest;
    private final Map<String, Integer> countsByType = new HashMap<>();

    public EmitSites(String service, String key, String handler, String callPath) {
        callDigest = ByteSlice.computeHash(ByteSlice.computeHash(Terms.ofKey(service, key), handler), callPath);
    }

    /** Likewise for the nth send to a handler and key. */
    public long createNextSendSite(String service, String key, String handler) {
        return createNextSite("send " + service + " " + handler + " " + key);
    }

    public long createNextSite(String type) {
        return ByteSlice.computeHash(callDigest, countsByType.merge(type, 1, Integer::sum) + " " + type);
    }
}
