package dev.untaint.shard.replay;

import dev.untaint.model.id.Timestamps;
import dev.untaint.model.step.DeploymentHistory;
import dev.untaint.model.step.HandlerCode;
import dev.untaint.protocol.task.TaskItem;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The code that a call had at its time: its version's handler, or else that of the next later version that has one.
 *
 * @param version the name of the version of that time, or {@link DeploymentHistory#UNKNOWN_VERSION}
 * @param code null if neither that version nor a later one has the handler
 * @param isExact all versions that the lookup has passed are registered, so {@code code} is not other code
 */
record HandlerLookup(String version, @Nullable HandlerCode code, boolean isExact) {
    static HandlerLookup findHandler(ExecutorContext context, TaskItem.RunCall call) {
        TaskItem.RecordedCall original = call.original();
        if (original == null) {
            return findHandler(
                    context,
                    call.handler(),
                    Objects.requireNonNull(call.rerun()).startTimestamp(),
                    false);
        }
        HandlerLookup lookup = null;
        for (TaskItem.OriginalStep step : original.steps()) {
            if (step.timestamp() != Timestamps.NONE
                    && (lookup == null
                            || !lookup.version.equals(context.deployments().getVersionAt(step.timestamp())))) {
                HandlerLookup next = findHandler(context, call.handler(), step.timestamp(), true);
                lookup = lookup == null ? next : lookup.resumeWith(next);
            }
        }
        if (lookup != null) {
            return lookup;
        }
        long timeMillis = original.steps().getFirst().timeMillis() - DeploymentHistory.UNRECORDED_LAG_MILLIS;
        return findHandler(context, call.handler(), Timestamps.createFirst(timeMillis), false);
    }

    /** One handler runs all steps of a rerun, so it is other code for a call that another one has resumed. */
    private HandlerLookup resumeWith(HandlerLookup next) {
        return new HandlerLookup(next.version, next.code, isExact && next.isExact && Objects.equals(code, next.code));
    }

    private static HandlerLookup findHandler(
            ExecutorContext context, String handler, long timestamp, boolean hasRecord) {
        DeploymentHistory history = context.deployments();
        List<HandlerCode> registered = context.listRegisteredVersions();
        List<String> names = registered.stream().map(HandlerCode::getVersion).toList();
        String version = history.getVersionAt(timestamp);
        int ownIndex = names.indexOf(version);
        int index = ownIndex >= 0 ? ownIndex : findSuccessorIndex(history, timestamp, names);
        while (index < registered.size() && registered.get(index).findHandler(handler) == null) {
            index++;
        }
        boolean isExact = ownIndex >= 0
                && (hasRecord || !history.mayLackDeployment(timestamp))
                && (index == ownIndex || !passesMissingVersion(history, timestamp, names, index));
        return new HandlerLookup(version, index < registered.size() ? registered.get(index) : null, isExact);
    }

    /** Returns the index in {@code names} of the first one that was deployed after {@code timestamp}, or the last. */
    private static int findSuccessorIndex(DeploymentHistory history, long timestamp, List<String> names) {
        return history.listVersionsAfter(timestamp).stream()
                .mapToInt(names::indexOf)
                .filter(index -> index >= 0)
                .findFirst()
                .orElse(names.size() - 1);
    }

    /** Returns whether a version outside {@code names} was deployed before the first from {@code endIndex} on. */
    private static boolean passesMissingVersion(
            DeploymentHistory history, long timestamp, List<String> names, int endIndex) {
        return history.listVersionsAfter(timestamp).stream()
                .mapToInt(names::indexOf)
                .takeWhile(index -> index < endIndex)
                .anyMatch(index -> index < 0);
    }
}
