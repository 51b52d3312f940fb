package dev.untaint.server.admin.scan;

import dev.untaint.analysis.history.StreamState;
import dev.untaint.analysis.report.scan.ShardAccess;
import dev.untaint.analysis.report.scan.ShardEvaluation;
import dev.untaint.control.group.LogGroup;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.message.InspectionMessage.PairingsPreviewed;
import dev.untaint.protocol.message.InspectionMessage.PreviewPairings;
import dev.untaint.server.admin.routing.AdminServices;
import dev.untaint.server.admin.routing.LocalReplicas;
import dev.untaint.server.replica.ShardInspections;
import dev.untaint.server.replica.ShardInspector;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The shards of this node's log group, for one part of a report. Thread-safe. */
final class GroupShards implements ShardAccess {
    private static final Duration PAIRING_TIMEOUT = Duration.ofSeconds(10);
    /** A shard that keeps its lease is asked this often. Under load, some of many shards miss any one timeout. */
    static final int MAX_FLUSH_ATTEMPTS = 15;

    private static final Duration HANDLERS_TIMEOUT = Duration.ofSeconds(5);

    private final LocalReplicas local;
    private final ShardInspections inspections;
    private @Nullable ShardInspector sharedInspector;

    GroupShards(AdminServices services) {
        local = services.local();
        inspections = services.replicas().getInspections();
    }

    @Override
    public ShardEvaluation startEvaluation() {
        return new ShardEvaluator(getSharedInspector());
    }

    @Override
    public Set<Integer> flushQueryReads(Set<Integer> shardIds) {
        return flushShards(inspections, shardIds, local::selectLiveShards);
    }

    @Override
    public Map<ShardInfo, List<String>> listResubmittableHandlers() {
        Map<ShardInfo, List<String>> namesByShard = new HashMap<>();
        getSharedInspector()
                .inspectGroup(true, HANDLERS_TIMEOUT)
                .forEach((shard, response) ->
                        response.ifPresent(inspected -> namesByShard.put(shard, inspected.resubmittableHandlers())));
        return namesByShard;
    }

    @Override
    public @Nullable PairingsPreviewed previewPairings(ShardInfo shard, List<FeedItem.CallEmits> calls) {
        if (local.selectLiveShards(List.of(shard.id())).isEmpty()) {
            return null;
        }
        return inspections
                .queryShard(shard.id(), id -> new PreviewPairings(id, calls), PairingsPreviewed.class, PAIRING_TIMEOUT)
                .join()
                .orElse(null);
    }

    @Override
    public List<StreamState> listStreams() {
        return local.readGroup(LogGroup::getStreams);
    }

    List<Integer> listLiveShards() {
        return local.selectLiveShards(
                listStreams().stream().map(StreamState::shardId).toList());
    }

    /**
     * Has shards make their reads durable, and returns those that did not confirm it.
     *
     * @param selectLive returns those of the given shards that have a lease
     */
    static Set<Integer> flushShards(
            ShardInspector shards, Set<Integer> shardIds, Function<Set<Integer>, List<Integer>> selectLive) {
        Set<Integer> unresponsiveIds = new TreeSet<>(shardIds);
        for (int attempt = 0; attempt < MAX_FLUSH_ATTEMPTS && !unresponsiveIds.isEmpty(); attempt++) {
            List<Integer> liveIds = selectLive.apply(Set.copyOf(unresponsiveIds));
            if (liveIds.isEmpty()) {
                break;
            }
            shards.selectResponding(liveIds, true, ShardInspections.FLUSH_TIMEOUT)
                    .forEach(unresponsiveIds::remove);
        }
        return unresponsiveIds;
    }

    private synchronized ShardInspector getSharedInspector() {
        if (sharedInspector == null) {
            sharedInspector = new SharedInspector(inspections.restrictTo(Set.copyOf(listLiveShards())));
        }
        return sharedInspector;
    }
}
