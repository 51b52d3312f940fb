package dev.untaint.simulator.fault;

import dev.untaint.model.id.Stamp;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.environment.Envelope;
import dev.untaint.simulator.environment.SimulatedNetwork;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Changes the leaders of log groups and the coordinator while replay engines work, often several within milliseconds.
 * A simulated replay is so short that other faults seldom meet it. Counts the recoveries, whatever their cause.
 */
public final class LeaderChanges implements SimulatedNetwork.Filter {
    private static final int MAX_CHANGE_COUNT = 12;
    private static final long MAX_DELAY_MICROS = 20_000;

    private final Cluster cluster;
    private final SplittableRandom random;
    private final int meanMessageCount;
    private final Set<Stamp> successorIds = new HashSet<>();
    private final Set<Stamp> jointSuccessorIds = new HashSet<>();
    private final Set<Stamp> inheritedRunIds = new HashSet<>();
    private int remainingCount;

    public LeaderChanges(Cluster cluster, long seed) {
        this.cluster = cluster;
        random = new SplittableRandom(seed).split();
        meanMessageCount = 4 << random.nextInt(5);
        remainingCount = random.nextInt(1, MAX_CHANGE_COUNT);
    }

    @Override
    public Envelope apply(Envelope envelope) {
        if (envelope.message() instanceof ControlMessage.GroupDirective directive) {
            directive.runs().forEach(run -> countRecoveries(directive.stamp(), run));
        } else if ((envelope.message() instanceof ControlMessage.ReplayBatch
                        || envelope.message() instanceof StreamMessage.RunMessage)
                && random.nextInt(meanMessageCount) == 0) {
            do {
                int group = random.nextInt(-1, cluster.getStartedGroupCount());
                cluster.getEvents().schedule(random.nextLong(MAX_DELAY_MICROS), () -> changeLeader(group));
            } while (random.nextInt(3) == 0);
        }
        return envelope;
    }

    /** Ends the faults, but not the counting. */
    public void stop() {
        remainingCount = 0;
    }

    private void changeLeader(int group) {
        if (remainingCount > 0) {
            remainingCount--;
            cluster.getEvents().log(() -> "FAULT election in log " + group);
            (group < 0 ? cluster.getMetadataLog() : cluster.getGroupLog(group)).electLeader();
        }
    }

    private void countRecoveries(Stamp directiveStamp, ControlMessage.RunDirective run) {
        if (run.engine() == null) {
            return;
        } else if (run.id().term() < directiveStamp.term()) {
            inheritedRunIds.add(run.id());
        }
        Set<Stamp> ids = new HashSet<>();
        for (ControlMessage.Engine engine : run.engine().engines().members()) {
            if (!engine.id().equals(run.id())) {
                (ids.add(engine.id()) ? successorIds : jointSuccessorIds).add(engine.id());
            }
        }
    }

    public Map<String, Long> getCounts() {
        return Map.of(
                "recovery",
                (long) successorIds.size(),
                "recovery of several engines",
                (long) jointSuccessorIds.size(),
                "run of an earlier coordinator",
                (long) inheritedRunIds.size());
    }
}
