package dev.untaint.core.group;

import dev.untaint.core.cluster.Stamp;
import dev.untaint.core.message.BoundedIds;
import dev.untaint.core.message.StreamMessage;
import dev.untaint.core.repair.Closure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Runs a {@link DependentSearch} for each shard that asks for one during a containment. A shard asks after the verdict
 * of {@link HoldChecks}, so the runs know which of the ended requests are members. It lasts for one term.
 */
final class DependentLookups {
    /** Further lookups are dropped, and their requesters repeat them. */
    private static final int MAX_RUNNING_LOOKUPS = 16;

    private record Lookup(int hostNodeId, int shardId, long lookupId, int epoch, DependentSearch search) {}

    /** {@code dependents} is complete unless the search has stopped at a member's put. */
    private record PartialResult(Lookup lookup, BoundedIds dependents, Set<Stamp> checkedRunIds) {}

    private final GroupTerm term;
    private final Collection<TraceRun> runs;
    private final Set<Integer> runningRequesterIds = new HashSet<>();
    private final List<PartialResult> partialResults = new ArrayList<>();

    DependentLookups(GroupTerm term, Collection<TraceRun> runs) {
        this.term = term;
        this.runs = runs;
    }

    void onLookup(int shardId, StreamMessage.DependentLookup lookup) {
        if (term.state.getPolicy().containments().isEmpty()
                || lookup.requestIds().length > BoundedIds.MAX_COUNT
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
        var search = new DependentSearch(
                state.getHistory(), state.getLayout().getTopology(), state.getEpoch(), lookup.maxIdMillis());
        List<Closure> closures = state.getClosures();
        submitSearch(
                new Lookup(hostNodeId, shardId, lookup.lookupId(), state.getEpoch(), search),
                // An undone request cannot resume, although its shard may still have its journal.
                () -> search.findDependents(Arrays.stream(lookup.requestIds())
                        .filter(id -> closures.stream().noneMatch(closure -> closure.contains(id)))
                        .toArray()));
    }

    private void submitSearch(Lookup lookup, Supplier<BoundedIds> task) {
        term.submitRead(
                task,
                dependents -> {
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
            submitSearch(lookup, lookup.search::resumeSearch);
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
