package dev.untaint.server.admin.backup;

import dev.untaint.control.lineage.LogIds;
import dev.untaint.replication.LogExport;
import dev.untaint.replication.LogExport.ExportedFile;
import dev.untaint.replication.LogExport.LeasedCheckpoint;
import dev.untaint.replication.LogPosition;
import dev.untaint.replication.RaftReplica;
import dev.untaint.replication.ReplicaRole;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Parameters;
import dev.untaint.server.admin.routing.AccessControl;
import dev.untaint.server.replica.NodeReplicas;
import io.javalin.config.RoutesConfig;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.commons.io.IOUtils;

/** The calls that read this node's own replicas, for a backup. They are never forwarded. */
public final class ExportEndpoints {
    private static final String PATH = AccessControl.INTERNAL_PATH + "backup/";

    /** An idle follower learns of a commit with the next heartbeat. */
    private static final Duration APPLY_TIMEOUT = Duration.ofSeconds(1);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    private record CheckpointResponse(String lease, LogPosition position, Set<ExportedFile> files) {}

    private final NodeReplicas replicas;
    private final CheckpointLeases leases = new CheckpointLeases();

    public ExportEndpoints(NodeReplicas replicas) {
        this.replicas = replicas;
    }

    public void register(RoutesConfig routes) {
        routes.post(PATH + "logs/{log}/leases", this::leaseCheckpoint);
        routes.get(PATH + "logs/{log}/commands", this::readCommands);
        routes.get(PATH + "leases/{lease}", this::readFile);
        routes.delete(PATH + "leases/{lease}", context -> leases.endLease(context.pathParam("lease")));
    }

    private void leaseCheckpoint(Context context) throws IOException, InterruptedException {
        RaftReplica replica = getReplica(context);
        try {
            replica.createCheckpoint().get();
        } catch (ExecutionException error) {
            throw ApiException.createUnavailable("cannot write a checkpoint: " + error.getCause());
        }
        LeasedCheckpoint checkpoint = replica.getExport().leaseCheckpoint();
        Json.respond(
                context,
                new CheckpointResponse(
                        leases.addLease(checkpoint),
                        checkpoint.position(),
                        checkpoint.files().keySet()));
    }

    private void readFile(Context context) throws IOException {
        String name = Parameters.require(context, "name");
        Path path = leases.getCheckpoint(context.pathParam("lease")).files().entrySet().stream()
                .filter(file -> file.getKey().name().equals(name))
                .findAny()
                .orElseThrow(() -> ApiException.createNotFound("the checkpoint has no file " + name))
                .getValue();
        long offset = getCount(context, "offset");
        long length = getCount(context, "length");
        try (FileChannel file = FileChannel.open(path)) {
            context.contentType(ContentType.APPLICATION_OCTET_STREAM);
            IOUtils.copyLarge(
                    Channels.newInputStream(file.position(offset)),
                    context.res().getOutputStream(),
                    0,
                    length,
                    new byte[1 << 16]);
        }
    }

    private void readCommands(Context context) throws IOException, InterruptedException {
        LogExport export = getReplica(context).getExport();
        var after = new LogPosition(
                getCount(context, "after_index"),
                getCount(context, "after_term"),
                context.queryParamAsClass("after_term_id", Long.class).get());
        long lastIndex = getCount(context, "last_index");
        long deadlineNanos = System.nanoTime() + APPLY_TIMEOUT.toNanos();
        while (!export.hasApplied(lastIndex) && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(POLL_INTERVAL);
        }
        try {
            byte[] batch = export.readCommands(after, lastIndex).encode();
            context.contentType(ContentType.APPLICATION_OCTET_STREAM)
                    .res()
                    .getOutputStream()
                    .write(batch);
        } catch (LogExport.UnknownPositionException error) {
            throw ApiException.createExpired(String.valueOf(error.getMessage()));
        }
    }

    /** Throws 503 unless this node has a current replica of the log, which follows unless the call permits a leader. */
    private RaftReplica getReplica(Context context) {
        int logId = context.pathParamAsClass("log", Integer.class).get();
        RaftReplica replica = replicas.findReplica(logId);
        if (replica == null || !replica.isServing() || !replica.getError().isEmpty()) {
            throw ApiException.createUnavailable(
                    replicas.getNodeName() + " has no current replica of " + LogIds.getName(logId));
        } else if (replica.getMetrics().role() == ReplicaRole.LEADER && !Parameters.isTrue(context, "allow_leader")) {
            throw ApiException.createUnavailable(replicas.getNodeName() + " leads " + LogIds.getName(logId));
        }
        return replica;
    }

    private static long getCount(Context context, String name) {
        return Parameters.parseCount(name, Parameters.require(context, name));
    }
}
