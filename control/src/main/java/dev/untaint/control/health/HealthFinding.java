package dev.untaint.control.health;

/**
 * A partial failure that the leader of a log knows of.
 *
 * @param observerNodeId the process that does not reach {@code nodeId}, for a broken link
 * @param delayMillis 0 for a broken link
 */
public record HealthFinding(Kind kind, int nodeId, int observerNodeId, long delayMillis) {
    /** What is wrong with the node. */
    public enum Kind {
        BROKEN_LINK,

        /** It fsyncs the log late, since its disk is slow, or it is down or cut off from the leader. */
        LAGGING_LOG,

        STARVED_CPU
    }
}
