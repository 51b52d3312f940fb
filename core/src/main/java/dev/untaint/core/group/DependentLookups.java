package dev.untaint.core.group;

import dev.untaint.core.message.BoundedIds;
import dev.untaint.core.message.StreamMessage;
import java.util.HashSet;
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
        GroupState state = term.state;
        if (state.getPolicy().containments().isEmpty()
                || lookup.layoutVersion() != state.getLayout().getTopology().getVersion()
                || lookup.requestIds().length > BoundedIds.MAX_COUNT
                || runningRequesterIds.size() >= MAX_RUNNING_LOOKUPS
                || !runningRequesterIds.add(lookup.requesterId())) {
            return;
        }
        var search = new DependentSearch(
                state.getHistory(), state.getLayout().getTopology(), state.getEpoch(), lookup.maxIdMillis());
        term.submitRead(
                () -> search.findDependents(lookup.requestIds()),
                requests -> {
                    runningRequesterIds.remove(lookup.requesterId());
                    term.node.send(
                            shardId,
                            new StreamMessage.DependentResult(lookup.requesterId(), lookup.lookupId(), requests));
                },
                error -> {
                    throw error;
                });
    }
}
