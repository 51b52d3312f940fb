package dev.untaint.server.admin.state;

import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.message.InspectionMessage.KeysScanned;
import dev.untaint.protocol.message.InspectionMessage.ScanKeys;
import dev.untaint.server.admin.access.AuditEndpoints;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Lists;
import dev.untaint.server.admin.format.QueryCheck;
import dev.untaint.server.admin.routing.AccessControl;
import dev.untaint.server.admin.routing.AdminServices;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Lists the keys of a service, shard by shard. A split appends its new shard to that order, so a scan that it
 * overlaps may repeat keys, and misses none.
 */
public final class ScanEndpoint {
    static final String PATH = "/v1/services/{service}/state";

    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(1);

    /** With these attempts, an export outlasts a failover. */
    private static final int MAX_STREAM_ATTEMPTS = 120;

    private static final int MAX_PAGE_ATTEMPTS = 5;

    /** {@code shardIndex} counts the shards in that order. {@code entry} is null at the start of the shard. */
    record ScanCursor(int shardIndex, byte @Nullable [] entry) {}

    private final AdminServices services;
    private final String clusterId;

    public ScanEndpoint(AdminServices services, String clusterId) {
        this.services = services;
        this.clusterId = clusterId;
    }

    public void register(RoutesConfig routes) {
        routes.get(PATH, this::listKeys, QueryCheck.accept("prefix", "limit", "cursor"));
    }

    private void listKeys(Context context) throws Exception {
        AccessControl.requireOperator(context);
        String service = context.pathParam("service");
        services.checkService(service);
        AuditEndpoints.recordClusterExport(services.leaders(), context);
        var cursors = new Cursors<>(ScanCursor.class, clusterId, service + "/state");
        String prefix = Objects.requireNonNullElse(context.queryParam("prefix"), "");
        int attemptCount = Lists.isPaged(context) ? MAX_PAGE_ATTEMPTS : MAX_STREAM_ATTEMPTS;
        Lists.respond(context, List.of(), (text, limit) -> {
            ScanCursor cursor = text == null ? new ScanCursor(0, null) : cursors.decode(text);
            List<ObjectNode> rows = new ArrayList<>();
            do {
                KeysScanned page = requestPage(service, cursor, prefix, limit - rows.size(), attemptCount);
                page.keys().forEach(values -> rows.add(StateLines.createRow(values)));
                cursor = new ScanCursor(cursor.shardIndex + (page.nextCursor() == null ? 1 : 0), page.nextCursor());
            } while (rows.isEmpty() && cursor.entry == null && findShard(service, cursor) != null);
            return new Lists.Page(rows, findShard(service, cursor) == null ? null : cursors.encode(cursor), null);
        });
    }

    private @Nullable ShardInfo findShard(String service, ScanCursor cursor) {
        List<ShardInfo> shards = services.getTopology().listShardsInSplitOrder(service);
        return cursor.shardIndex >= 0 && cursor.shardIndex < shards.size() ? shards.get(cursor.shardIndex) : null;
    }

    /** A shard with a later layout than this node's may have given keys to a shard that the scan would not reach. */
    private KeysScanned requestPage(String service, ScanCursor cursor, String prefix, int limit, int attemptCount) {
        ShardInfo shard = findShard(service, cursor);
        for (int attempt = 0; shard != null && attempt < attemptCount; attempt++) {
            Optional<KeysScanned> page = services.replicas()
                    .getInspections()
                    .queryShard(
                            shard.id(),
                            id -> new ScanKeys(id, prefix, cursor.entry, limit),
                            KeysScanned.class,
                            ATTEMPT_TIMEOUT)
                    .join();
            if (page.isPresent()
                    && page.get().layoutVersion() <= services.getTopology().getVersion()) {
                return page.get();
            }
        }
        throw ApiException.createUnavailable((shard == null ? "a new shard of service " + service : shard.getName())
                + " does not respond, is being repaired, or is being split");
    }
}
