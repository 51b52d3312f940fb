package dev.untaint.simulator.invariant;

import dev.untaint.analysis.history.ChangeCursor;
import dev.untaint.analysis.history.ChangeCursor.ShardPosition;
import dev.untaint.analysis.history.ChangeSource;
import dev.untaint.model.record.Value;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** A consumer of every service's change feed. It reads small pages, so that it lags behind splits and moves. */
public final class ChangeFollower {
    private static final int RECORDS_PER_POLL = 16;
    private static final int PAGE_BYTES = 1_024;

    private final DurableState durableState;
    private final Map<String, ChangeCursor> cursors = new HashMap<>();
    private final Set<String> expiredServices = new HashSet<>();
    private final Map<ServiceKey, Map<String, Value>> fieldsByKey = new HashMap<>();
    private final Map<ServiceKey, Long> positions = new HashMap<>();
    private final List<String> disorders = new ArrayList<>();
    private Predicate<ChangeSource.Change> filter = _ -> true;

    public ChangeFollower(DurableState durableState) {
        this.durableState = durableState;
        durableState.addListener(_ -> {
            if (durableState.getRecords().size() % RECORDS_PER_POLL == 0) {
                readPages();
            }
        });
    }

    /** Makes the follower skip the changes that {@code filter} refuses. */
    public void setFilter(Predicate<ChangeSource.Change> filter) {
        this.filter = filter;
    }

    /** Returns whether more pages follow. */
    boolean readPages() {
        Topology topology = durableState.findCommonTopology();
        boolean hasMore = false;
        if (topology != null) {
            for (String service : topology.getShards().stream()
                    .map(ShardInfo::service)
                    .distinct()
                    .toList()) {
                hasMore |= !expiredServices.contains(service) && readPage(topology, service);
            }
        }
        return hasMore;
    }

    private boolean readPage(Topology topology, String service) {
        ChangeCursor cursor = cursors.computeIfAbsent(service, _ -> ChangeCursor.createInitial(topology, service, 0));
        List<ShardPosition> next = new ArrayList<>();
        boolean hasMore = false;
        if (cursor.layoutVersion() > topology.getVersion()
                || !cursor.followSplits(topology).shards().stream().allMatch(shard -> isAvailable(topology, shard))) {
            return false;
        }
        for (ShardPosition shard : cursor.followSplits(topology).shards()) {
            ChangeSource.Page page = Objects.requireNonNull(
                            durableState.openChanges(topology.getShard(shard.shardId())))
                    .readPage(shard, PAGE_BYTES);
            if (page == null) {
                expiredServices.add(service);
                return false;
            }
            page.changes().stream().filter(filter).forEach(change -> applyChange(service, change));
            next.add(page.next());
            hasMore |= page.hasMore();
        }
        cursors.put(service, new ChangeCursor(topology.getVersion(), next));
        return hasMore;
    }

    private boolean isAvailable(Topology topology, ShardPosition shard) {
        ShardInfo info = topology.findShard(shard.shardId()); // An accepted loss can remove a shard's split.
        ChangeSource source = info == null ? null : durableState.openChanges(info);
        return source != null && !source.isBehind(shard);
    }

    private void applyChange(String service, ChangeSource.Change change) {
        var key = new ServiceKey(service, change.values().key());
        Long previous = positions.put(key, change.position());
        if (previous != null && previous >= change.position()) {
            disorders.add("the feed has position " + change.position() + " of " + key + " after " + previous);
        }
        Map<String, Value> fields = fieldsByKey.computeIfAbsent(key, _ -> new TreeMap<>());
        change.values()
                .fields()
                .forEach(field -> fields.compute(
                        field.name(), (_, _) -> field.value().equals(Value.ABSENT) ? null : field.value()));
    }

    boolean hasExpired(String service) {
        return expiredServices.contains(service);
    }

    Map<String, Value> getFields(ServiceKey key) {
        return fieldsByKey.getOrDefault(key, Map.of());
    }

    List<String> getDisorders() {
        return disorders;
    }
}
