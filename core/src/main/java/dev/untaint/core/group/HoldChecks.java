package dev.untaint.core.group;

import dev.untaint.core.cluster.Stamp;
import dev.untaint.core.message.StreamMessage;
import dev.untaint.core.repair.Policy;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Tells shards which of their due effects belong to the closure of a contained principal. A check is answered once each
 * containment's run has completed a round that began after the check arrived, so no tainted effect is cleared because
 * a trace lags, has restarted or is refused. It lasts for one term, and keeps one check per shard.
 */
final class HoldChecks {
    /**
     * When a check arrives in round n, other groups may be in round n + 1 already. So n + 2 is the first round that is
     * certain to cover it, and the start of n + 3 shows that it is complete.
     */
    private static final int ROUNDS_TO_WAIT = 3;

    /** {@code requiredRounds} is by run id. */
    private record Check(StreamMessage.HoldCheck message, Map<Stamp, Long> requiredRounds) {}

    private final GroupTerm term;
    private final Collection<TraceRun> runs;
    private final Map<Integer, Check> checks = new TreeMap<>();

    HoldChecks(GroupTerm term, Collection<TraceRun> runs) {
        this.term = term;
        this.runs = runs;
    }

    void add(int shardId, StreamMessage.HoldCheck message) {
        Check current = checks.get(shardId);
        if (current == null || current.message.checkId() != message.checkId()) {
            checks.put(shardId, new Check(message, new TreeMap<>()));
        }
    }

    void reconcile() {
        Policy policy = term.state.getPolicy();
        ContainmentTraces traces = ContainmentTraces.select(policy, runs);
        List<TraceRun> tracing = traces.runs();
        checks.values().removeIf(check -> check.message.policyVersion() != policy.version());
        if (traces.hasAllRuns()) {
            checks.entrySet().removeIf(entry -> answerIfTraced(entry.getKey(), entry.getValue(), tracing));
        }
    }

    long getOldestMemberMillis() {
        return ContainmentTraces.select(term.state.getPolicy(), runs).getOldestMemberMillis();
    }

    private boolean answerIfTraced(int shardId, Check check, List<TraceRun> tracing) {
        boolean traced = true;
        for (TraceRun run : tracing) {
            long round = run.getDirective().round();
            traced &= run.getDriver().canLookUpMembers();
            traced &= round
                    >= check.requiredRounds.computeIfAbsent(run.getDirective().id(), _ -> round + ROUNDS_TO_WAIT);
        }
        if (traced) {
            LongStream memberIds = Arrays.stream(check.message.requestIds())
                    .filter(id -> tracing.stream()
                            .anyMatch(run -> run.getDriver().isMember(id)
                                    || Objects.requireNonNull(run.findScope()).mayHaveLostTaint(id)));
            LongStream expiredIds = Arrays.stream(check.message.ownRequestIds())
                    .filter(id -> tracing.stream()
                            .anyMatch(run ->
                                    Objects.requireNonNull(run.findScope()).mayMiss(id)));
            long[] taintedIds = LongStream.concat(memberIds, expiredIds).toArray();
            term.node.send(shardId, new StreamMessage.HoldVerdict(check.message.checkId(), taintedIds));
        }
        return traced;
    }
}
