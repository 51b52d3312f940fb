package dev.untaint.simulator.invariant;

import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.topology.Topology;
import dev.untaint.simulator.cluster.DurableState;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * P1 across moves and layout changes: no two processes can serve a shard at the same time, and each retained step is in
 * the history once, in the group and on the shard of its key.
 */
final class OwnershipInvariant implements Invariant {
    private record StepId(int shardId, long position, long requestId) {}

    @Override
    public String getPromise() {
        return "P1";
    }

    @Override
    public void check(RunRecord run, Consumer<String> report) {
        run.cluster().getEarlyGrants().forEach(report);
        DurableState durableState = run.getDurableState();
        Topology topology = durableState.getTopology();
        Set<StepId> missing = new LinkedHashSet<>();
        run.forEachRecord(
                StreamRecord.Step.class,
                (durable, step) -> missing.add(new StepId(
                        topology.followSplits(durable.shard().id(), step.key()),
                        durable.position(),
                        step.request().id())));
        for (int group = 0; group < topology.getGroupCount(); group++) {
            int expectedGroup = group;
            durableState.getHistory(group).scan(0, Long.MAX_VALUE, stored -> {
                if (stored.record() instanceof StreamRecord.Step step
                        && !(missing.remove(new StepId(
                                        stored.shardId(),
                                        stored.position(),
                                        step.request().id()))
                                && topology.getShard(stored.shardId()).group() == expectedGroup)) {
                    report.accept("log group " + expectedGroup + " has a duplicate or foreign step: " + stored);
                }
                return true;
            });
        }
        if (!run.cluster().getOptions().hasShortRetention()) {
            missing.forEach(step -> report.accept("no log group has " + step));
        }
    }
}
