package dev.untaint.simulator.invariant;

import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.Objects;
import java.util.function.Consumer;

/** The change feed has each key's changes once and in order, and a consumer that applies them ends with its fields. */
final class ChangeFeedInvariant implements Invariant {
    @Override
    public String getPromise() {
        return "changes";
    }

    @Override
    public void check(RunRecord run, Consumer<String> report) {
        ChangeFollower follower = run.changeFollower();
        for (boolean hasMore = true; hasMore; ) {
            hasMore = follower.readPages();
        }
        follower.getDisorders().forEach(report);
        for (ClientRequest read : run.finalReads()) {
            ServiceKey key = read.getProgram().target();
            Object fields = read.getSteps().getLast().getAccesses().getFirst().result();
            if (!follower.hasExpired(key.service()) && !fields.equals(follower.getFields(key))) {
                report.accept(key + " has " + fields + ", but its changes yield " + follower.getFields(key));
            } else if (follower.hasExpired(key.service()) && !mayLackRecords(run.getDurableState())) {
                report.accept("the feed of " + key.service() + " has expired, but no record has expired or was lost");
            }
        }
    }

    private static boolean mayLackRecords(DurableState durableState) {
        return durableState.getTopology().getShards().stream()
                .map(durableState::openChanges)
                .filter(Objects::nonNull)
                .anyMatch(source ->
                        source.lossMillis() > 0 || source.history().getStartOffset() > 0 || source.basePosition() > 0);
    }
}
