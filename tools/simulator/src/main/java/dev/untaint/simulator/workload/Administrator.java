package dev.untaint.simulator.workload;

import dev.untaint.control.coordinator.CommandResult;
import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.control.coordinator.Repair;
import dev.untaint.control.coordinator.RepairStatus;
import dev.untaint.control.group.LogGroup;
import dev.untaint.model.repair.Confirmation;
import dev.untaint.model.repair.Finding;
import dev.untaint.model.repair.Pin;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.selector.Selector;
import dev.untaint.protocol.environment.ClusterClock;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.Routed;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.LogNode;
import dev.untaint.simulator.environment.EventQueue;
import dev.untaint.simulator.environment.Replica;
import dev.untaint.simulator.environment.SimulatedProcess;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Submits commands to any coordinator that believes it leads, retries them until they are answered, and polls. */
public final class Administrator {
    public static final String CANCEL_REASON = "the administrator cancelled it";

    private static final long RETRY_MICROS = 400_000;
    private static final long POLL_MICROS = 500_000;

    /**
     * One look at a node of the metadata group.
     *
     * @param statuses empty if the node did not lead or run
     * @param shardProgress increases when a shard recovers or takes its feed, which no status shows
     */
    public record Poll(long timeMillis, SimulatedProcess process, List<RepairStatus> statuses, int shardProgress) {}

    private final Cluster cluster;
    private final EventQueue events;
    private final List<Poll> polls = new ArrayList<>();
    private final Set<List<?>> shardStates = new HashSet<>();

    private final Set<String> shardErrors = new TreeSet<>();
    private final Map<String, Long> submissionMillis = new HashMap<>();

    private final Map<Long, Set<Confirmation>> confirmationsByRepair = new HashMap<>();
    private final Map<Long, Set<Integer>> closedShardIdsByRepair = new HashMap<>();

    /** The shards whose last status, since the last commit that a group has reported, has an early fence. */
    private final Set<Integer> earlyFencedShardIds = new HashSet<>();

    private int reportedEpoch;
    private double releaseProbability;
    private int pendingCount;

    public Administrator(Cluster cluster) {
        this.cluster = cluster;
        this.events = cluster.getEvents();
        cluster.getNetwork().addFilter(envelope -> {
            if (envelope.message() instanceof StreamMessage.ShardStatus status) {
                shardStates.add(Arrays.asList(
                        envelope.sender(), status.feedId(), status.feedChunkCount(), status.repairProgress()));
                shardErrors.add(status.error());
                Routed route = envelope.route();
                int shardId = route == null ? envelope.sender() : route.senderId();
                if (status.fence() != null && status.fence().isEarlyFence()) {
                    earlyFencedShardIds.add(shardId);
                } else {
                    earlyFencedShardIds.remove(shardId);
                }
            } else if (envelope.message() instanceof ControlMessage.GroupReport report) {
                report.runs().forEach(this::recordClosedStreams);
                if (report.finish().epoch() > reportedEpoch) {
                    reportedEpoch = report.finish().epoch();
                    earlyFencedShardIds.clear();
                }
            }
            return envelope;
        });
        events.schedule(POLL_MICROS, this::pollStatuses);
    }

    /**
     * Creates a repair.
     *
     * @param createSelector gets the cluster time of the node that receives the command
     * @param onCreated gets the repair's id
     */
    public void createRepair(LongFunction<Selector> createSelector, boolean isApplied, Consumer<Long> onCreated) {
        createRepair(RepairKind.REMOVE, createSelector, 0, List.of(), isApplied, onCreated);
    }

    /** Creates a repair of any kind. {@code targetRepairId} is that of a resubmit or a revert, and else 0. */
    public void createRepair(
            RepairKind kind,
            LongFunction<Selector> createSelector,
            long targetRepairId,
            List<Pin> pins,
            boolean isApplied,
            Consumer<Long> onCreated) {
        String idempotencyKey = "repair-" + getCreatedCount();
        submissionMillis.put(idempotencyKey, events.getMillis());
        LongFunction<MetadataCommand> createCommand = timeMillis -> new MetadataCommand.Create(
                createSelector.apply(timeMillis),
                "",
                isApplied,
                idempotencyKey,
                0,
                timeMillis,
                cluster.getRetentionMillis(),
                0,
                kind,
                targetRepairId,
                pins);
        new Submission(createCommand, result -> onCreated.accept(((CommandResult.Accepted) result).repairId()), true)
                .run();
    }

    void submit(MetadataCommand command, Consumer<CommandResult> onResult) {
        submit(_ -> command, onResult);
    }

    /** {@code createCommand} gets the cluster time of the node that receives the command. */
    void submit(LongFunction<MetadataCommand> createCommand, Consumer<CommandResult> onResult) {
        new Submission(createCommand, onResult).run();
    }

    /** Submits a command whose refusal is acceptable. */
    public void submitAfter(long delayMicros, MetadataCommand command) {
        events.schedule(delayMicros, new Submission(_ -> command, _ -> {}));
    }

    /** Runs {@code action} later. Until then, it counts as a pending command. */
    void scheduleAction(long delayMicros, Runnable action) {
        pendingCount++;
        events.schedule(delayMicros, () -> {
            pendingCount--;
            action.run();
        });
    }

    /** Sets the probability with which an apply also releases all that the repair holds. */
    public void setReleaseProbability(double releaseProbability) {
        this.releaseProbability = releaseProbability;
    }

    /** Returns an apply with the confirmations that the repair has asked for so far. */
    public MetadataCommand.Apply createApply(long repairId, long maxTaintedRequests) {
        return new MetadataCommand.Apply(
                repairId,
                maxTaintedRequests,
                Long.MAX_VALUE,
                List.copyOf(getConfirmations(repairId)),
                events.drawBoolean(releaseProbability));
    }

    /** Returns those for whose lack {@code repair} has stopped before its commit. The next poll gives them. */
    public static List<Confirmation> listMissingConfirmations(Repair repair) {
        return Stream.of(Confirmation.values())
                .filter(confirmation -> repair.state() instanceof Repair.Unapplied(String reason)
                        && reason.contains(confirmation.getApiName()))
                .toList();
    }

    public Set<Confirmation> getConfirmations(long repairId) {
        return confirmationsByRepair.computeIfAbsent(repairId, _ -> EnumSet.noneOf(Confirmation.class));
    }

    /** Returns the simulated time at which the administrator first asked for {@code repair}. */
    public long getSubmissionMillis(Repair repair) {
        return Objects.requireNonNull(submissionMillis.get(repair.idempotencyKey()));
    }

    public int getCreatedCount() {
        return submissionMillis.size();
    }

    public boolean hasPendingCommands() {
        return pendingCount > 0;
    }

    /** Returns each reason for which a shard has ever reported that it cannot apply a feed. */
    public Set<String> getShardErrors() {
        return shardErrors;
    }

    /**
     * Returns the shards whose streams were durably closed when a group reported offline shards for the repair, or that
     * were fenced early. Both get their feeds after the commit.
     */
    public Set<Integer> getClosedShardIds(long repairId) {
        return closedShardIdsByRepair.computeIfAbsent(repairId, _ -> new HashSet<>());
    }

    private void recordClosedStreams(ControlMessage.RunReport report) {
        if (report.counts().countFindings(Finding.Kind.OFFLINE_SHARDS) > 0) {
            cluster.getDurableState().getStreams().stream()
                    .filter(stream -> !stream.open())
                    .forEach(stream -> getClosedShardIds(report.repairId()).add(stream.shardId()));
            getClosedShardIds(report.repairId()).addAll(earlyFencedShardIds);
        }
    }

    public List<Poll> getPolls() {
        return polls;
    }

    private static boolean isLeading(LogNode node) {
        return node.getProcess().isRunning() && node.getCoordinator().isLeader();
    }

    private long getLatestRequestMillis() {
        return IntStream.range(0, cluster.getDurableState().getTopology().getGroupCount())
                .mapToLong(group -> {
                    Replica<LogGroup> leader = cluster.getGroupLog(group).findLeader();
                    return leader == null
                            ? Long.MAX_VALUE
                            : leader.getStateMachine().getLatestRequestMillis();
                })
                .max()
                .orElseThrow();
    }

    private void pollStatuses() {
        events.schedule(POLL_MICROS, this::pollStatuses);
        for (Repair repair : cluster.getDurableState().getRepairs()) {
            List<Confirmation> missing = listMissingConfirmations(repair);
            if (!missing.isEmpty()) {
                getConfirmations(repair.id()).addAll(missing);
                submitAfter(0, createApply(repair.id(), Long.MAX_VALUE));
            }
        }
        for (LogNode node : cluster.getMetadataNodes()) {
            List<RepairStatus> statuses =
                    isLeading(node) ? node.getCoordinator().listStatuses() : List.of();
            statuses.forEach(status -> events.log(() -> node.getNodeId() + " shows repair "
                    + status.repair().id() + " " + status.phase() + " " + status.blockedOn() + " " + status.counts()));
            polls.add(new Poll(events.getMillis(), node.getProcess(), statuses, shardStates.size()));
        }
    }

    private final class Submission implements Runnable {
        private final LongFunction<MetadataCommand> createCommand;
        private final Consumer<CommandResult> onResult;
        private final boolean createsRepair;
        private boolean hasResponse;

        Submission(LongFunction<MetadataCommand> createCommand, Consumer<CommandResult> onResult) {
            this(createCommand, onResult, false);
        }

        Submission(
                LongFunction<MetadataCommand> createCommand, Consumer<CommandResult> onResult, boolean createsRepair) {
            this.createsRepair = createsRepair;
            this.createCommand = createCommand;
            this.onResult = onResult;
            pendingCount++;
        }

        @Override
        public void run() {
            if (hasResponse) {
                return;
            }
            events.schedule(RETRY_MICROS, this);
            List<LogNode> leaders = cluster.getMetadataNodes().stream()
                    .filter(node ->
                            isLeading(node) && node.findAgreedTimeMillis().isPresent() && node.acceptsCommands())
                    .toList();
            if (!leaders.isEmpty()) {
                LogNode leader = events.drawElement(leaders);
                long agreedMillis = leader.findAgreedTimeMillis().orElseThrow();
                long timeMillis = createsRepair
                        ? ClusterClock.getSelectorEndMillis(agreedMillis, getLatestRequestMillis())
                        : agreedMillis;
                if (timeMillis == agreedMillis) {
                    submitTo(leader, timeMillis);
                } else {
                    events.schedule(
                            (timeMillis - agreedMillis) * EventQueue.MICROS_PER_MILLI,
                            () -> submitTo(leader, timeMillis));
                }
            }
        }

        private void submitTo(LogNode leader, long timeMillis) {
            if (!hasResponse && isLeading(leader)) {
                MetadataCommand command = createCommand.apply(timeMillis);
                events.log(() -> "administrator submits " + command + " to " + leader.getNodeId());
                leader.getCoordinator().submit(command, this::complete);
            }
        }

        private void complete(CommandResult result) {
            if (!hasResponse && !(result instanceof CommandResult.Unavailable)) {
                hasResponse = true;
                pendingCount--;
                onResult.accept(result);
            }
        }
    }
}
