package dev.untaint.core.group;

import dev.untaint.core.cluster.Stamp;
import dev.untaint.core.message.BoundedIds;
import dev.untaint.core.message.StreamMessage;
import dev.untaint.core.repair.Closure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Runs a {@link DependentSearch} for each shard that asks for one during a containment. A shard asks after the verdict
 * of {@link HoldChecks}, so the runs know which of the ended requests are members. It lasts for one term.
 */
final class DependentLookups {
    /** Further lookups are dropped, and their requesters repeat them. */
    private static final int MAX_RUNNING_LOOKUPS = 16;

    private record Lookup(
            int hostNodeId, int shardId, long lookupId, int epoch, BooleanSupplier isExpired, DependentSearch search) {}

    private record QueuedSearch(Lookup lookup, Supplier<BoundedIds> task) {}

    /** {@code dependents} is complete unless the search has stopped at a member's put. */
    private record PartialResult(Lookup lookup, BoundedIds dependents, Set<Stamp> checkedRunIds) {}

    private final GroupTerm term;
    private final Collection<TraceRun> runs;
    private final Set<Integer> runningRequesterIds = new HashSet<>();
    private final List<PartialResult> partialResults = new ArrayList<>();
    private final Queue<QueuedSearch> queuedSearches = new ArrayDeque<>();
    private final List<Lookup> searchingLookups = new ArrayList<>();

    DependentLookups(GroupTerm term, Collection<TraceRun> runs) {
        this.term = term;
        this.runs = runs;
    }

    void onLookup(int shardId, StreamMessage.DependentLookup lookup) {
        // A search that fails to read the history has no callback.
        searchingLookups.removeIf(searching -> searching.isExpired.getAsBoolean());
        submitQueuedSearches();
        if (term.state.getPolicy().containments().isEmpty()
                || lookup.requestIds().length + lookup.earlierIds().length > BoundedIds.MAX_COUNT
                || runningRequesterIds.size() >= MAX_RUNNING_LOOKUPS
                || !runningRequesterIds.add(shardId)) {
            return;
        }
        int hostNodeId = term.node.shardAddresses().getNodeId(shardId);
        // A deposed leader gets the lookup too, and its history may lack records.
        term.propose(new GroupCommand.Barrier(), () -> startSearch(hostNodeId, shardId, lookup));
    }

    private void startSearch(int hostNodeId, int shardId, StreamMessage.DependentLookup lookup) {
        GroupState state = term.state;
        if (lookup.layoutVersion() != state.getLayout().getTopology().getVersion()) {
            runningRequesterIds.remove(shardId);
            return;
        }
        long deadlineMillis = term.node.getMonotonicMillis() + StreamMessage.DependentLookup.TIMEOUT_MILLIS;
        BooleanSupplier isExpired = () -> term.node.getMonotonicMillis() >= deadlineMillis;
        var search = new DependentSearch(
                state.getHistory(), state.getLayout().getTopology(), state.getEpoch(), lookup.maxIdMillis(), isExpired);
        List<Closure> closures = state.getClosures();
        enqueueSearch(
                new Lookup(hostNodeId, shardId, lookup.lookupId(), state.getEpoch(), isExpired, search),
                () -> search.findDependents(
                        omitUndone(lookup.requestIds(), closures), omitUndone(lookup.earlierIds(), closures)));
    }

    /** An undone request cannot resume, although its shard may still have its journal. */
    private static long[] omitUndone(long[] requestIds, List<Closure> closures) {
        return Arrays.stream(requestIds)
                .filter(id -> closures.stream().noneMatch(closure -> closure.contains(id)))
                .toArray();
    }

    private void enqueueSearch(Lookup lookup, Supplier<BoundedIds> task) {
        queuedSearches.add(new QueuedSearch(lookup, task));
        submitQueuedSearches();
    }

    /** Leaves half of the background threads to tracers and fetches. */
    private void submitQueuedSearches() {
        int maxSearchCount = Math.max(1, term.node.environment().background().getParallelism() / 2);
        while (searchingLookups.size() < maxSearchCount && !queuedSearches.isEmpty()) {
            QueuedSearch next = queuedSearches.remove();
            submitSearch(next.lookup, next.task);
        }
    }

    private void submitSearch(Lookup lookup, Supplier<BoundedIds> task) {
        searchingLookups.add(lookup);
        term.submitRead(
                task,
                dependents -> {
                    searchingLookups.remove(lookup);
                    submitQueuedSearches();
                    if (dependents.exceedsLimit() || !lookup.search.hasOverwrites()) {
                        sendResult(lookup, dependents);
                    } else {
                        partialResults.add(new PartialResult(lookup, dependents, new HashSet<>()));
                        term.loop.requestRun();
                    }
                },
                error -> {
                    throw error;
                });
    }

    void reconcile() {
        partialResults.removeIf(this::checkOverwrites);
    }

    /** Returns false while {@code result} waits for a run. The runs need not be idle at the same time. */
    private boolean checkOverwrites(PartialResult result) {
        Lookup lookup = result.lookup;
        ContainmentTraces traces = ContainmentTraces.select(term.state.getPolicy(), runs);
        if (!traces.hasAllRuns() || lookup.epoch != term.state.getEpoch()) {
            // The shard repeats its lookup.
            runningRequesterIds.remove(lookup.shardId);
            return true;
        }
        boolean isChecked = true;
        for (TraceRun run : traces.runs()) {
            Stamp runId = run.getDirective().id();
            if (run.getDirective().round() > 1
                    && run.getDriver().canLookUpMembers()
                    && result.checkedRunIds.add(runId)) {
                lookup.search.markMemberOverwrites(run.getDriver()::isMember);
            }
            isChecked &= result.checkedRunIds.contains(runId);
        }
        if (isChecked && lookup.search.hasMemberOverwrites()) {
            enqueueSearch(lookup, lookup.search::resumeSearch);
        } else if (isChecked) {
            sendResult(lookup, result.dependents);
        }
        return isChecked;
    }

    private void sendResult(Lookup lookup, BoundedIds dependents) {
        runningRequesterIds.remove(lookup.shardId);
        term.node.sendToShard(
                lookup.hostNodeId, lookup.shardId, new StreamMessage.DependentResult(lookup.lookupId, dependents));
    }
}
