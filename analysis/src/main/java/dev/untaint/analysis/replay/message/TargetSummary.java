package dev.untaint.analysis.replay.message;

import dev.untaint.model.repair.Pin;
import java.util.List;

/**
 * What the root of a request needs to know of a subtree of its calls, to tell whether the request moves. No list has
 * an element twice.
 *
 * @param keptTargets the hashes of the calls' and sends' targets that it has before and after the repair
 * @param setFields the hashes of the fields that it sets
 * @param changedFields those that it gets with another value than the store had
 */
public record TargetSummary(
        List<Long> keptTargets,
        List<Target> lostTargets,
        List<Target> gainedTargets,
        List<Long> setFields,
        List<Pin> changedFields) {
    /** A handler on a key. */
    public record Target(String service, String key, String handler) {}
}
