package dev.untaint.core.group;

import dev.untaint.core.message.BoundedIds;
import dev.untaint.core.message.StreamMessage;
import dev.untaint.core.repair.Closure;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Runs a {@link DependentSearch} for each shard that asks for one during a containment. It lasts for one term. */
final class DependentLookups {
    /** Further lookups are dropped, and their requesters repeat them. */
    private static final int MAX_RUNNING_LOOKUPS = 16;

    private final GroupTerm term;
    private final Set<Integer> runningRequesterIds = new HashSet<>();

    DependentLookups(GroupTerm term) {
        this.term = term;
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
        term.submitRead(
                // An undone request cannot resume, although its shard may still have its journal.
                () -> search.findDependents(Arrays.stream(lookup.requestIds())
                        .filter(id -> closures.stream().noneMatch(closure -> closure.contains(id)))
                        .toArray()),
                requests -> {
                    runningRequesterIds.remove(shardId);
                    term.node.sendToShard(
                            hostNodeId, shardId, new StreamMessage.DependentResult(lookup.lookupId(), requests));
                },
                error -> {
                    throw error;
                });
    }
}
