package dev.untaint.server.admin.scan;

import dev.untaint.core.cluster.NodeIds;
import dev.untaint.core.report.ReportPart;
import dev.untaint.core.report.block.ReportBlock;
import dev.untaint.core.report.block.RowBlock;
import dev.untaint.core.report.scan.GroupClosure;
import dev.untaint.core.report.scan.MemoryBudgetException;
import dev.untaint.core.report.scan.ReportException;
import dev.untaint.core.report.scan.ReportMemory;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.routing.AccessControl;
import dev.untaint.server.admin.routing.AdminServices;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a group's followers, whose cores and disks are nearly idle, scan shares of a large report. The leader calls a
 * follower, which fetches the {@link ShareTransfer} from it and responds with the blocks. Thread-safe.
 */
final class FollowerScans {
    private static final Logger LOG = LoggerFactory.getLogger(FollowerScans.class);
    private static final String PATH = AccessControl.INTERNAL_PATH + "report-shares/";
    private static final int FOLLOWER_COUNT = NodeIds.REPLICA_COUNT - 1;

    /** Tests lower {@link #MIN_SHARED_MEMBERS} with this system property. */
    private static final String MIN_MEMBERS_PROPERTY = "untaint.report.minSharedMembers";

    /** A smaller scan takes about a second, which is less than an unresponsive follower would cost. */
    private static final long MIN_SHARED_MEMBERS = 200_000;

    private static final long MIN_SHARED_OFFSETS = 512 << 20;

    private final AdminServices services;
    private final Map<String, ShareTransfer> offeredShares = new ConcurrentHashMap<>();

    FollowerScans(AdminServices services) {
        this.services = services;
    }

    /** {@code scanShare} serves the leader's call on a follower, and starts with {@link #fetchShare}. */
    void register(RoutesConfig routes, Handler scanShare) {
        routes.get(PATH + "{token}", this::sendShare);
        routes.get(PATH + "{token}/{leader}/blocks", scanShare);
    }

    /** The leader takes no share of the members, because it computes the changes meanwhile. */
    static int countShares(ReportPart part, GroupClosure source) {
        if (source.closure().engineRun() != null) {
            return 1;
        }
        boolean hasManyMembers = source.countMembers() >= Long.getLong(MIN_MEMBERS_PROPERTY, MIN_SHARED_MEMBERS);
        boolean isLongRange = source.closure().endOffset() - source.closure().firstOffset() >= MIN_SHARED_OFFSETS;
        return switch (part) {
            case MEMBERS -> hasManyMembers ? FOLLOWER_COUNT : 1;
            case EXPOSED_COUNT -> hasManyMembers || isLongRange ? NodeIds.REPLICA_COUNT : 1;
            default -> 1;
        };
    }

    /**
     * Returns false if the leader must scan the share. {@code sink} may then have some of its rows and ids, which the
     * node that combines the parts deduplicates.
     *
     * @param query the query string for the follower
     */
    boolean tryScanOnFollower(ShareTransfer transfer, String query, Consumer<ReportBlock> sink) {
        if (transfer.share().count() == 1 || transfer.share().index() >= FOLLOWER_COUNT) {
            return false;
        }
        int replica = (getReplica() + 1 + transfer.share().index()) % NodeIds.REPLICA_COUNT;
        String token = UUID.randomUUID().toString();
        List<ReportBlock> deferredBlocks = new ArrayList<>();
        offeredShares.put(token, transfer);
        try (InputStream body = callReplica(replica, PATH + token + "/" + getReplica() + "/blocks" + query)) {
            ReportBlock.readAll(body, block -> {
                if (block instanceof RowBlock || block instanceof ReportBlock.ExposedIds) {
                    sink.accept(block);
                } else {
                    deferredBlocks.add(block);
                }
            });
        } catch (IOException | ApiException | MemoryBudgetException | ReportException error) {
            LOG.info("Scanning the share of replica {} of {} here: {}", replica, transfer.part(), error.toString());
            return false;
        } finally {
            offeredShares.remove(token);
        }
        deferredBlocks.forEach(sink);
        return true;
    }

    /** Returns the share that the leader's call names. */
    ShareTransfer fetchShare(Context context, ReportMemory memory) throws IOException, InterruptedException {
        try (InputStream body =
                callReplica(Integer.parseInt(context.pathParam("leader")), PATH + context.pathParam("token"))) {
            return ShareTransfer.readFrom(body, services.local(), memory);
        }
    }

    private void sendShare(Context context) throws IOException {
        ShareTransfer transfer = offeredShares.get(context.pathParam("token"));
        if (transfer == null) {
            throw ApiException.createNotFound("the share " + context.pathParam("token") + " is no longer offered");
        }
        transfer.writeTo(context.res().getOutputStream());
    }

    private InputStream callReplica(int replica, String target) throws IOException {
        return services.leaders().callReplica(services.local().getGroup(), replica, "GET", target, new byte[0]);
    }

    private int getReplica() {
        return NodeIds.getReplica(services.replicas().getContext().nodeId());
    }
}
