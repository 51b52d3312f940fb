package dev.untaint.control.group;

import dev.untaint.analysis.trace.closure.Candidates;
import dev.untaint.model.id.Ids;
import dev.untaint.model.repair.Clearance;
import dev.untaint.model.repair.ContainmentScope;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.repair.Policy;
import dev.untaint.protocol.message.ControlMessage.HoldReport;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.protocol.message.StreamMessage.HoldCheck;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A group's part in each {@link Clearance}: tells shards which of their due effects are tainted, and which depend on an
 * unfinished command. A check is answered only by a clearance that began after it arrived, so no effect is cleared
 * because a trace lags, has restarted or is refused. It lasts for one term, and keeps one check per shard.
 */
final class HoldChecks {

    /** Longer than a shard takes to check a dependent effect again. */
    private static final long REPORT_LIFETIME_MILLIS = 2_000;

    private final GroupTerm term;
    private final Collection<TraceRun> runs;
    private final UnfinishedRequests unfinishedRequests;

    /** By shard id. */
    private final Map<Integer, HoldCheck> checks = new TreeMap<>();

    /** The entries of {@link #checks} that precede {@link #clearance}. */
    private final Map<Integer, HoldCheck> selectedChecks = new TreeMap<>();

    private @Nullable Clearance clearance;
    private @Nullable Clearance completed;
    private long startOffset;
    private LongSet unfinishedIds = new LongOpenHashSet();
    private @Nullable TraceRun jointRun;

    private List<Long> oldestUnfinishedIds = List.of();
    private long dependentsReportEndMillis = Long.MIN_VALUE;
    private long oldDependentsReportEndMillis = Long.MIN_VALUE;

    HoldChecks(GroupTerm term, Collection<ShardSession> sessions, Collection<TraceRun> runs) {
        this.term = term;
        this.runs = runs;
        unfinishedRequests = new UnfinishedRequests(term, sessions);
    }

    void add(int shardId, HoldCheck check) {
        if (checks.isEmpty()) {
            term.loop.requestRun();
        }
        HoldCheck previous = checks.put(shardId, check);
        if (previous != null && previous.checkId() != check.checkId()) {
            selectedChecks.remove(shardId);
        }
    }

    void onRunningRequests(int shardId, StreamMessage.RunningRequests response) {
        unfinishedRequests.onRunningRequests(shardId, response);
    }

    /** Ignores a clearance that has started in another term, which the coordinator is about to end. */
    void onDirective(@Nullable Clearance next) {
        if (next == null || clearance == null || !next.id().equals(clearance.id())) {
            startClearance(next != null && next.phase() == Clearance.Phase.START ? next : null);
        } else if (!next.equals(clearance)) {
            clearance = next;
            if (next.phase() != Clearance.Phase.RESPONSE) {
                long fromOffset = next.phase() == Clearance.Phase.CONFIRM ? startOffset : Long.MAX_VALUE;
                unfinishedRequests.startListing(next, fromOffset, ids -> onListed(next, ids));
            }
        }
    }

    private void startClearance(@Nullable Clearance next) {
        unfinishedRequests.cancelListing();
        clearance = next;
        completed = next;
        startOffset = term.state.getHistory().getEndOffset();
        unfinishedIds = new LongOpenHashSet();
        jointRun = null;
        selectedChecks.clear();
        selectedChecks.putAll(checks);
    }

    private void onListed(Clearance listed, long[] sortedIds) {
        if (listed.equals(clearance)) {
            completed = listed;
            unfinishedIds.addAll(LongArrayList.wrap(sortedIds));
            if (listed.phase() == Clearance.Phase.LIST) {
                oldestUnfinishedIds = Arrays.stream(sortedIds)
                        .limit(Clearance.MAX_REPORTED_IDS)
                        .boxed()
                        .toList();
            }
        }
    }

    /** Call it before each report, so that the joint run settles no round without the unfinished commands. */
    void reconcile() {
        Policy policy = term.state.getPolicy();
        checks.values().removeIf(check -> check.policyVersion() != policy.version());
        selectedChecks.keySet().retainAll(checks.keySet());
        unfinishedRequests.reconcile();
        Clearance current = clearance;
        if (current == null) {
            return;
        }
        for (TraceRun run : runs) {
            if (jointRun == null && run.getDirective().id().equals(current.id())) {
                jointRun = run;
                Candidates marked = new Candidates();
                unfinishedIds.forEach(id -> marked.add(id, MemberBatch.MARKED));
                run.addMarkedRequests(marked.drainBatches());
            }
        }
        if (current.phase() == Clearance.Phase.RESPONSE && !current.equals(completed)) {
            ContainmentTraces traces = ContainmentTraces.select(policy, runs);
            if (traces.hasAllRuns()
                    && traces.runs().stream().allMatch(run -> run.canLookUpMembers())
                    && (jointRun == null || jointRun.canLookUpMembers())) {
                selectedChecks.forEach((shardId, check) -> sendVerdict(shardId, check, traces.runs()));
                checks.keySet().removeAll(selectedChecks.keySet());
                completed = current;
            }
        }
    }

    private void sendVerdict(int shardId, HoldCheck check, List<TraceRun> containmentRuns) {
        LongSet taintedIds = new LongOpenHashSet();
        var derivedTimes = new Long2LongOpenHashMap();
        check.derivedTimes().forEach(entry -> derivedTimes.merge(entry.requestId(), entry.timeMillis(), Math::min));
        LongUnaryOperator getTimeMillis = id -> derivedTimes.getOrDefault(id, Ids.getTimeMillis(id));
        for (TraceRun run : containmentRuns) {
            ContainmentScope scope = Objects.requireNonNull(run.findScope());
            Arrays.stream(check.requestIds())
                    .filter(id -> run.isMember(id) || scope.mayHaveLostTaint(getTimeMillis.applyAsLong(id)))
                    .forEach(taintedIds::add);
            Arrays.stream(check.ownRequestIds())
                    .filter(id -> scope.mayMiss(id, getTimeMillis.applyAsLong(id)))
                    .forEach(taintedIds::add);
        }
        TraceRun run = jointRun;
        long[] dependentIds = Arrays.stream(check.requestIds())
                .filter(id -> run != null && run.isMember(id) && !taintedIds.contains(id))
                .toArray();
        if (dependentIds.length > 0) {
            dependentsReportEndMillis = term.node.getMonotonicMillis() + REPORT_LIFETIME_MILLIS;
            long maxIdMillis = term.node.clusterClock().findMillis().orElse(0) - HoldReport.MIN_BLOCKING_AGE_MILLIS;
            if (Arrays.stream(dependentIds).anyMatch(id -> getTimeMillis.applyAsLong(id) <= maxIdMillis)) {
                oldDependentsReportEndMillis = dependentsReportEndMillis;
            }
        }
        term.node.send(shardId, new StreamMessage.HoldVerdict(check.checkId(), taintedIds.toLongArray(), dependentIds));
    }

    Clearance.Progress getProgress() {
        return new Clearance.Progress(!checks.isEmpty(), completed, !unfinishedIds.isEmpty());
    }

    List<Long> getOldestUnfinishedIds() {
        return oldestUnfinishedIds;
    }

    /** Returns whether a recent verdict has held an untainted request, because it depends on an unfinished one. */
    boolean hasDependentRequests() {
        return term.node.getMonotonicMillis() < dependentsReportEndMillis;
    }

    /** Returns whether such a request is old, as it is behind a chain of short commands that read their successors. */
    boolean hasOldDependentRequests() {
        return term.node.getMonotonicMillis() < oldDependentsReportEndMillis;
    }

    long getOldestMemberMillis() {
        return ContainmentTraces.select(term.state.getPolicy(), runs).getOldestMemberMillis();
    }
}
