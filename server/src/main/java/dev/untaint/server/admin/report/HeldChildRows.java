package dev.untaint.server.admin.report;

import dev.untaint.analysis.history.StreamState;
import dev.untaint.analysis.report.worklist.Worklist;
import dev.untaint.control.group.LogGroup;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.HeldChild;
import dev.untaint.model.repair.Finding;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.message.InspectionMessage.HeldChildrenPage;
import dev.untaint.protocol.message.InspectionMessage.ListHeldChildren;
import dev.untaint.server.admin.cache.WorklistBuilder;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.routing.AdminServices;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import tools.jackson.databind.node.ObjectNode;

/** Reads the held child requests of a group's shards, as rows of a worklist. */
record HeldChildRows(AdminServices services) {
    private static final Duration SHARD_TIMEOUT = Duration.ofSeconds(3);

    /** How many children a shard holds, as of its last append. */
    record ShardCount(int shardId, long childCount) {}

    /** Omits the shards that hold none. */
    List<ShardCount> listCounts() {
        return services.local().readGroup(LogGroup::getStreams).stream()
                .map(stream -> new ShardCount(stream.shardId(), countChildren(stream)))
                .filter(count -> count.childCount > 0)
                .toList();
    }

    /**
     * Passes on the children that the repair of {@code epoch} holds, and a row for each shard that does not respond.
     */
    void forEachRow(int epoch, Consumer<ObjectNode> sink) {
        for (ShardCount count : listCounts()) {
            ShardInfo shard = services.getTopology().getShard(count.shardId);
            long afterId = Ids.NONE;
            do {
                Optional<HeldChildrenPage> page = readPage(shard, afterId);
                page.ifPresentOrElse(
                        found -> found.children().stream()
                                .filter(child -> child.epoch() == epoch)
                                .forEach(child -> sink.accept(convertChild(shard, child))),
                        () -> sink.accept(
                                Json.createObject().put(WorklistBuilder.UNRESPONSIVE_MEMBER, shard.getName())));
                afterId = page.map(HeldChildrenPage::nextAfterId).orElse(Ids.NONE);
            } while (afterId != Ids.NONE);
        }
    }

    private Optional<HeldChildrenPage> readPage(ShardInfo shard, long afterId) {
        return services.local().selectLiveShards(List.of(shard.id())).isEmpty()
                ? Optional.empty()
                : services.replicas()
                        .getInspections()
                        .queryShard(
                                shard.id(),
                                id -> new ListHeldChildren(id, afterId),
                                HeldChildrenPage.class,
                                SHARD_TIMEOUT)
                        .join();
    }

    private static long countChildren(StreamState stream) {
        return stream.summary().heldWork().stream()
                .filter(finding -> finding.kind() == Finding.Kind.HELD_CHILDREN)
                .mapToLong(Finding::count)
                .sum();
    }

    static ObjectNode convertChild(ShardInfo shard, HeldChild child) {
        ObjectNode row = Json.createObject()
                .put("effect_id", Ids.formatRequestId(child.getId()))
                .put("request_id", Json.formatRequestId(child.sender().id()))
                .put("service", child.send().service())
                .put("key", child.send().key())
                .put("type", child.send().handler())
                .put("status", Worklist.HELD_CHILD_STATUS)
                .put("due", Json.formatTime(child.dueMillis()))
                .set("payload", Json.parseDocument(child.send().input()));
        row.putObject("sender").put("service", shard.service()).put("key", child.key());
        return row;
    }
}
