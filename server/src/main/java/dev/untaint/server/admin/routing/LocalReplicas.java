package dev.untaint.server.admin.routing;

import dev.untaint.control.coordinator.AdminRecords;
import dev.untaint.control.coordinator.AdminToken;
import dev.untaint.control.coordinator.AuditEntry;
import dev.untaint.control.coordinator.CommandResult;
import dev.untaint.control.coordinator.Coordinator;
import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.control.coordinator.PolicyControl;
import dev.untaint.control.coordinator.Repair;
import dev.untaint.control.coordinator.RepairStatus;
import dev.untaint.control.group.LogGroup;
import dev.untaint.control.lineage.LogIds;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.RepairStatusJson;
import dev.untaint.server.replica.NodeReplicas;
import io.javalin.http.Context;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lets the admin API's threads ask this node's state machines, which live on the owner thread. */
public final class LocalReplicas {
    private static final long TIMEOUT_SECONDS = 5;

    /** A deposed coordinator delays a call for at most this long, before the call goes to the other replicas. */
    private static final long BARRIER_TIMEOUT_SECONDS = 2;

    private static final int MAX_AUDIT_TEXT_LENGTH = 2_000;

    private static final String AUDITED_ATTRIBUTE = "audited";
    private static final String PENDING_ATTRIBUTE = "pending-action";
    private static final String CONFIRMED_ATTRIBUTE = "leadership-confirmed";

    private final NodeReplicas replicas;

    /** Owner thread only. */
    private @Nullable LeadershipBarrier barrier;

    LocalReplicas(NodeReplicas replicas) {
        this.replicas = replicas;
    }

    /** Throws 503 until this node has heard the clocks of two metadata nodes. */
    public long getClusterTimeMillis() {
        return call(result -> result.complete(replicas.getContext()
                .clusterClock()
                .findMillis()
                .orElseThrow(() -> ApiException.createUnavailable("the cluster time is not known yet"))));
    }

    /** Returns the time at which a selector ends, or throws 503 while the metadata nodes' clocks do not confirm it. */
    public long getAgreedTimeMillis() {
        return call(result -> result.complete(replicas.getContext()
                .clusterClock()
                .findAgreedMillis()
                .orElseThrow(() -> ApiException.createUnavailable("no two clocks of the metadata nodes agree"))));
    }

    /**
     * Throws 503 unless this node has led the metadata group since the call of {@code context} arrived. A coordinator
     * that was paused or cut off still believes that it leads, and lacks what its successor has acknowledged.
     */
    void confirmLeadership(Context context) {
        if (context.attribute(CONFIRMED_ATTRIBUTE) != null) {
            return;
        }
        CompletableFuture<Boolean> confirmation = call(result -> {
            Coordinator coordinator = getConfirmedCoordinator();
            if (barrier == null || !barrier.belongsTo(coordinator)) {
                barrier = new LeadershipBarrier(coordinator);
            }
            result.complete(barrier.confirmLeadership());
        });
        if (!awaitResult(confirmation, BARRIER_TIMEOUT_SECONDS)) {
            throw ApiException.createUnavailable("the coordinator changed");
        }
        context.attribute(CONFIRMED_ATTRIBUTE, true);
    }

    /** Reads the coordinator, or throws 503 if this node does not lead the metadata group. */
    public <T> T readCoordinator(Function<Coordinator, T> read) {
        return call(result -> result.complete(read.apply(getLeadingCoordinator())));
    }

    public List<AdminToken> listTokens() {
        return readCoordinator(coordinator -> coordinator.getAdminRecords().listTokens());
    }

    /** Reads the containments and resubmissions, or throws 503 if this node does not lead the metadata group. */
    public <T> T readPolicy(Function<PolicyControl, T> read) {
        return readCoordinator(coordinator -> read.apply(Objects.requireNonNull(coordinator.findPolicyControl())));
    }

    /** Throws 409 if dependencies are not recorded: a trace would then return an incomplete closure. */
    public void requireTracking() {
        if (!replicas.isTrackingEnabled()) {
            throw ApiException.createConflict("the cluster has tracking_enabled=false, so no request can be traced");
        }
    }

    /** Returns no warnings on a node that does not lead the metadata group. */
    public List<String> listActivityWarnings(Repair repair) {
        return call(result -> {
            Coordinator coordinator = replicas.findCoordinator();
            result.complete(RepairStatusJson.listActivityWarnings(
                    coordinator == null ? null : coordinator.findPolicyControl(), repair));
        });
    }

    /** Returns the id of the repair that {@code command} concerned, or throws its error. */
    public long submit(MetadataCommand command) {
        return submitIfValid(command, _ -> {});
    }

    private long submitIfValid(MetadataCommand command, Consumer<AdminRecords> check) {
        CommandResult outcome = call(result -> {
            Coordinator coordinator = getConfirmedCoordinator();
            check.accept(coordinator.getAdminRecords());
            coordinator.submit(command, result::complete);
        });
        return switch (outcome) {
            case CommandResult.Accepted(long repairId) -> repairId;
            case CommandResult.NotFound(String message) -> throw ApiException.createNotFound(message);
            case CommandResult.Conflict(String message) -> throw ApiException.createConflict(message);
            case CommandResult.Unavailable _ -> throw ApiException.createUnavailable("the coordinator changed");
        };
    }

    /** As {@link #submit(MetadataCommand)}, with an entry in the audit log in the name of the caller. */
    public long submit(Context context, String action, String target, String details, MetadataCommand command) {
        AdminChange change = AdminChange.create(context, action, target, details);
        AuditEntry.Action entry = createAction(change.actor(), action, target, change.details());
        context.attribute(AUDITED_ATTRIBUTE, true);
        context.header(LeaderClient.SUBMITTED_HEADER, "true");
        long repairId = submitIfValid(addAuditEntry(entry, command), change::check);
        if (command instanceof MetadataCommand.Barrier) {
            setPendingAction(context, entry);
        }
        return repairId;
    }

    /** Checks and audits a change that another node carries out, and returns its entry's action. */
    public AuditEntry.Action admitChange(AdminChange change) {
        AuditEntry.Action entry = createAction(change.actor(), change.action(), change.target(), change.details());
        submitIfValid(addAuditEntry(entry, new MetadataCommand.Barrier()), change::check);
        return entry;
    }

    public long submitAs(String actor, String action, String target, String details, MetadataCommand command) {
        return submit(addAuditEntry(createAction(actor, action, target, details), command));
    }

    private AuditEntry.Action createAction(String actor, String action, String target, String details) {
        return new AuditEntry.Action(getClusterTimeMillis(), actor, action, truncate(target), truncate(details));
    }

    private static MetadataCommand addAuditEntry(AuditEntry.Action action, MetadataCommand command) {
        return new MetadataCommand.Audited(action, MetadataCommand.CODEC.encode(command));
    }

    /** Notes that the call has an accepted audit entry, for an action that shards can still refuse. */
    public static void setPendingAction(Context context, AuditEntry.Action action) {
        context.attribute(AUDITED_ATTRIBUTE, true);
        context.attribute(PENDING_ATTRIBUTE, action);
    }

    public static AuditEntry.@Nullable Action findPendingAction(Context context) {
        return context.attribute(PENDING_ATTRIBUTE);
    }

    /** Makes the next {@link #confirmLeadership} of the call ask the metadata group again. */
    static void discardConfirmation(Context context) {
        context.attribute(CONFIRMED_ATTRIBUTE, null);
    }

    /** Returns whether the call has submitted a command with an audit entry. */
    public static boolean isAudited(Context context) {
        return context.attribute(AUDITED_ATTRIBUTE) != null;
    }

    /** Cuts {@code text} to the length that an audit entry keeps. */
    public static String truncate(String text) {
        return text.length() <= MAX_AUDIT_TEXT_LENGTH ? text : text.substring(0, MAX_AUDIT_TEXT_LENGTH) + "...";
    }

    /** Returns the status of a repair on the coordinator, or throws 404. */
    public RepairStatus getStatus(long repairId) {
        Supplier<Optional<RepairStatus>> read =
                () -> readCoordinator(coordinator -> Optional.ofNullable(coordinator.findStatus(repairId)));
        return read.get()
                .or(() -> {
                    submit(new MetadataCommand.Barrier()); // A deposed coordinator lacks the newest repairs.
                    return read.get();
                })
                .orElseThrow(() -> ApiException.createNotFound("repair " + repairId + " does not exist"));
    }

    /** Returns the durable status that this node's replica of the metadata group has, even as a follower. */
    public Optional<RepairStatus> findFollowerStatus(long repairId) {
        return call(result -> result.complete(
                Optional.ofNullable(replicas.findCoordinator()).map(coordinator -> coordinator.findStatus(repairId))));
    }

    /** Reads this node's log group once it is known to hold all that was acknowledged, or throws 503. */
    public <T> T readGroup(Function<LogGroup, T> read) {
        LogGroup group = call(result -> {
            LogGroup candidate = replicas.findGroup();
            ApiException notLeader =
                    createNotLeaderError(replicas.getContext().getGroup(), "this node does not lead its log group");
            if (candidate == null) {
                throw notLeader;
            }
            candidate.confirmLeadership(confirmed -> {
                boolean _ = confirmed ? result.complete(candidate) : result.completeExceptionally(notLeader);
            });
        });
        return call(result -> result.complete(read.apply(group)));
    }

    /** Reads this node's replica, whether or not it leads. */
    public <T> T readReplica(Function<LogGroup, T> read) {
        return call(result -> {
            LogGroup group = replicas.findGroup();
            if (group == null) {
                throw createNotLeaderError(getGroup(), "the history is loading");
            }
            result.complete(read.apply(group));
        });
    }

    public int getGroup() {
        return replicas.getContext().getGroup();
    }

    /** Returns those of this group's {@code shardIds} that may hold a lease, or throws 503. */
    public List<Integer> selectLiveShards(Collection<Integer> shardIds) {
        return readGroup(group ->
                shardIds.stream().filter(shardId -> !group.isShardDown(shardId)).toList());
    }

    private Coordinator getConfirmedCoordinator() {
        Coordinator coordinator = getLeadingCoordinator();
        List<Integer> groups = coordinator.listAwaitedGroups();
        if (!groups.isEmpty()) {
            throw ApiException.createUnavailable(
                    "the coordinator waits until these log groups have checked its log: " + groups);
        }
        return coordinator;
    }

    private Coordinator getLeadingCoordinator() {
        Coordinator coordinator = replicas.findCoordinator();
        if (coordinator == null || !coordinator.isLeader()) {
            throw createNotLeaderError(LogIds.METADATA, "this node is not the coordinator");
        }
        String diskError = replicas.getLosses().getSharedDiskError();
        if (!diskError.isEmpty()) {
            throw ApiException.createUnavailable(diskError);
        }
        return coordinator;
    }

    private ApiException createNotLeaderError(int logId, String message) {
        String loss = replicas.getLosses().getError(logId);
        return ApiException.createUnavailable(loss.isEmpty() ? message : loss);
    }

    private <T> T call(Consumer<CompletableFuture<T>> task) {
        CompletableFuture<T> result = new CompletableFuture<>();
        replicas.getOwnerExecutor().execute(() -> {
            try {
                task.accept(result);
            } catch (RuntimeException error) {
                result.completeExceptionally(error);
            }
        });
        return awaitResult(result, TIMEOUT_SECONDS);
    }

    private static <T> T awaitResult(CompletableFuture<T> result, long timeoutSeconds) {
        try {
            return result.get(timeoutSeconds, TimeUnit.SECONDS);
        } catch (ExecutionException error) {
            throw error.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(error);
        } catch (TimeoutException _) {
            throw ApiException.createUnavailable("the replicated log did not commit within " + timeoutSeconds + " s");
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw ApiException.createUnavailable("this node is stopping");
        }
    }
}
