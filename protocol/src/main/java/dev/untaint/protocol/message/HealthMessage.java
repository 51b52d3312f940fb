package dev.untaint.protocol.message;

import dev.untaint.model.codec.Tag;
import java.util.List;

/** The messages by which an observer compares a role's holder with its alternatives. Tags 200-209 and 241. */
public sealed interface HealthMessage extends Message {
    /**
     * Requests a {@link ProbeReply}, and reports the results of the earlier probes.
     *
     * @param observerId a shard id, or the id of a log's leader as an observer
     * @param logId the log whose replicas are probed; unused between service processes
     * @param delaysMillis the delay of each probed node
     * @param requestsCpuTest whether the sender lacks CPU time for a role that the receiver could take
     */
    @Tag(200)
    record Probe(int observerId, int logId, long[] delaysMillis, boolean requestsCpuTest) implements HealthMessage {}

    /**
     * @param delayMillis what the sender's lack of CPU time adds to a request
     * @param cpuTestPercent the sender's share of a core in a recent test, if that suffices for a role; else 0
     * @param replaySpeedPercent the share of a core that its background threads get, if it leads a replay's first round
     */
    @Tag(201)
    record ProbeReply(int observerId, int logId, long delayMillis, int cpuTestPercent, int replaySpeedPercent)
            implements HealthMessage {
        public static final int UNKNOWN_PERCENT = -1;

        public ProbeReply withoutDelay() {
            return new ProbeReply(observerId, logId, 0, cpuTestPercent, replaySpeedPercent);
        }

        public ProbeReply withReplaySpeed(int percent) {
            return new ProbeReply(observerId, logId, delayMillis, cpuTestPercent, percent);
        }
    }

    /**
     * A log node tells the other nodes of its group, for each time that it has run out of heap, what it was computing.
     */
    @Tag(241)
    record Crashes(List<String> workNames) implements HealthMessage {}

    /** A follower passes on a probe whose sender does not reach the leader. */
    @Tag(202)
    record RelayedProbe(int observerNodeId, Probe probe) implements HealthMessage {}
}
