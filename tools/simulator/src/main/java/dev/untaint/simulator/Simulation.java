package dev.untaint.simulator;

import dev.untaint.control.coordinator.Repair;
import dev.untaint.protocol.message.StreamSummary;
import dev.untaint.shard.ShardMetrics;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.cluster.GroupBackup;
import dev.untaint.simulator.cluster.ShardNode;
import dev.untaint.simulator.environment.EventQueue;
import dev.untaint.simulator.invariant.ChangeFollower;
import dev.untaint.simulator.invariant.ExactlyOnceInvariant;
import dev.untaint.simulator.invariant.Invariant;
import dev.untaint.simulator.invariant.ReferenceModel;
import dev.untaint.simulator.invariant.RunRecord;
import dev.untaint.simulator.invariant.Violation;
import dev.untaint.simulator.replay.CorrectedHistories;
import dev.untaint.simulator.replay.Coverage;
import dev.untaint.simulator.workload.Administrator;
import dev.untaint.simulator.workload.CallRegistry;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.Clients;
import dev.untaint.simulator.workload.Deployment;
import dev.untaint.simulator.workload.EffectSink;
import dev.untaint.simulator.workload.HeapShortage;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ProgramService;
import dev.untaint.simulator.workload.Responder;
import dev.untaint.simulator.workload.ServiceKey;
import dev.untaint.simulator.workload.ServiceOperation;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A cluster with its clients, administrator and outside world. A caller drives it, heals its faults, and then calls
 * {@link #finish}. One thread uses it, and nothing outside it influences a run.
 */
public final class Simulation {
    private static final long CONVERGENCE_TIMEOUT_MILLIS = 120_000;
    private static final long CONVERGENCE_POLL_MILLIS = 200;
    private static final int MAX_FINAL_READ_ATTEMPTS = 50;

    private final EventQueue events;
    private final CallRegistry calls = new CallRegistry();
    private final Set<ServiceOperation> deployedOperations = EnumSet.allOf(ServiceOperation.class);
    private final EffectSink sink;
    private final Cluster cluster;
    private final Clients clients;
    private final Administrator administrator;
    private final Responder responder;
    private final ChangeFollower changeFollower;
    private final Deployment deployment = new Deployment();
    private final HeapShortage heapShortage = new HeapShortage();
    private Map<String, Long> coverage = Map.of();

    public Simulation(EventQueue events, ClusterOptions options) {
        this.events = events;
        sink = new EffectSink(events);
        cluster = new Cluster(
                events,
                options,
                process -> new ProgramService(
                        calls,
                        sink,
                        process,
                        EnumSet.copyOf(deployedOperations),
                        deployment,
                        deployment.getVersion(),
                        heapShortage));
        cluster.getDurableState().addListener(calls::onDurable);
        cluster.getDurableState()
                .addListener(durable -> deployment.onDurable(
                        durable,
                        cluster.getDurableState().getTopology(durable.shard().group())));
        clients = new Clients(events, calls);
        administrator = new Administrator(cluster);
        responder = new Responder(cluster, administrator);
        changeFollower = new ChangeFollower(cluster.getDurableState());
    }

    public HeapShortage getHeapShortage() {
        return heapShortage;
    }

    public Deployment getDeployment() {
        return deployment;
    }

    /** Returns how often the run has used each rule of a replay, once it has finished. */
    public Map<String, Long> getCoverage() {
        return coverage;
    }

    public Cluster getCluster() {
        return cluster;
    }

    public Clients getClients() {
        return clients;
    }

    public Administrator getAdministrator() {
        return administrator;
    }

    public Responder getResponder() {
        return responder;
    }

    public ChangeFollower getChangeFollower() {
        return changeFollower;
    }

    public EffectSink getSink() {
        return sink;
    }

    /** Returns the mutable set of the operations that the service code of a newly started shard has. */
    public Set<ServiceOperation> getDeployedOperations() {
        return deployedOperations;
    }

    /** Submits {@code program} to the newest process on the home machine of its key. */
    public ClientRequest submit(String principal, Program program) {
        ShardNode owner =
                cluster.getOwner(program.target().service(), program.target().key());
        return clients.submit(owner.getNewestInstance(), principal, program);
    }

    /** Restores {@code backup} for good, so a lost step and its call's callees may run again with other results. */
    public void loseLaterRecords(GroupBackup backup) {
        backup.restore();
        cluster.getDurableState().getRecords().stream()
                .filter(backup::lacksRecord)
                .forEach(calls::forgetDurableSteps);
    }

    /** Waits until no work is left, reads every key, and returns the violations of all promises. */
    public List<Violation> finish() {
        long deadlineMillis = events.getMillis() + CONVERGENCE_TIMEOUT_MILLIS;
        // Work can be in transit at one poll, such as a send that is not yet durable, so two polls must agree.
        for (int idlePollCount = 0; idlePollCount < 2; events.runFor(CONVERGENCE_POLL_MILLIS)) {
            Optional<String> work = findUnfinishedWork();
            idlePollCount = work.isPresent() ? 0 : idlePollCount + 1;
            if (work.isPresent() && events.getMillis() > deadlineMillis) {
                return List.of(new Violation(ExactlyOnceInvariant.PROMISE, "no convergence: " + work.get()));
            }
        }
        CorrectedHistories histories = new CorrectedHistories(cluster, calls, deployment, clients.getRequests());
        ReferenceModel model = new ReferenceModel(cluster, histories.getEpochs());
        coverage = new TreeMap<>(Coverage.countRules(histories, cluster.getDurableState()));
        coverage.put("out of memory", (long) heapShortage.getErrorCount());
        List<ClientRequest> finalReads = readKeys(model.getWrittenKeys());
        if (!finalReads.stream().allMatch(ClientRequest::isAcknowledged)) {
            return List.of(new Violation(ExactlyOnceInvariant.PROMISE, "the final reads failed: " + finalReads));
        }
        RunRecord run = new RunRecord(
                cluster,
                model,
                histories,
                calls,
                clients.getRequests(),
                clients.getRequests().stream()
                        .filter(ClientRequest::isAcknowledged)
                        .toList(),
                clients.getRequests().stream().filter(ClientRequest::isRefused).toList(),
                finalReads,
                sink.getDeliveries(),
                administrator,
                responder,
                heapShortage,
                changeFollower);
        List<Violation> violations = new ArrayList<>();
        for (Invariant invariant : Invariant.ALL) {
            invariant.check(run, description -> violations.add(new Violation(invariant.getPromise(), description)));
        }
        return violations;
    }

    private Optional<String> findUnfinishedWork() {
        DurableState durableState = cluster.getDurableState();
        return Stream.<Stream<?>>of(
                        Stream.of("an administrator's command").filter(_ -> administrator.hasPendingCommands()),
                        Stream.of("a containment").filter(_ -> responder.hasWork()),
                        Stream.of("a call in transit")
                                .filter(_ -> cluster.getNetwork().hasCallsInTransit()),
                        Stream.of("a repetition of a command").filter(_ -> clients.hasScheduledRepetitions()),
                        Stream.of("a layout change").filter(_ -> durableState.hasTransfer()),
                        Stream.of("a log group with an outdated layout").filter(_ -> !durableState.isLayoutFollowed()),
                        durableState.getRepairs().stream().filter(Simulation::isUnfinished),
                        clients.getRequests().stream().filter(ClientRequest::isPending),
                        durableState.getStreams().stream().filter(stream -> hasWork(stream.summary(), durableState)),
                        durableState.getTopology().getShards().stream()
                                .filter(shard ->
                                        cluster.listServingInstances(shard).isEmpty()),
                        cluster.getShardNodes().stream()
                                .flatMap(node -> node.getNewestInstance().host().listShardMetrics().stream()
                                        .filter(Simulation::isBusy)
                                        .map(metrics -> Map.entry(node.getInfo(), metrics))))
                .flatMap(work -> work.limit(1))
                .findFirst()
                .map(Object::toString);
    }

    boolean hasUnfinishedRepair() {
        return administrator.hasPendingCommands()
                || cluster.getDurableState().hasTransfer()
                || responder.hasWork()
                || cluster.getDurableState().getRepairs().stream().anyMatch(Simulation::isUnfinished);
    }

    private static boolean isUnfinished(Repair repair) {
        return switch (repair.state()) {
            case Repair.Unapplied _ ->
                repair.plan() == null
                        || !Administrator.listMissingConfirmations(repair).isEmpty();
            case Repair.Queued _, Repair.Committed _ -> true;
            case Repair.Done _, Repair.Cancelled _ -> false;
        };
    }

    private static boolean hasWork(StreamSummary summary, DurableState durableState) {
        return summary.pendingSends() + summary.pendingEffects() > 0
                || summary.finishedEpoch() < durableState.getEpoch();
    }

    private static boolean isBusy(ShardMetrics metrics) {
        return metrics.activeCalls() + metrics.pendingSends() + metrics.pendingEffects() > 0;
    }

    /** A read can fail once even now, when it is the first to reach a damaged store. */
    private List<ClientRequest> readKeys(Set<ServiceKey> keys) {
        List<ClientRequest> reads = keys.stream()
                .map(key -> submit("auditor", Program.createQuery(key, new Instruction.GetAll())))
                .collect(Collectors.toCollection(ArrayList::new));
        for (int attempt = 0; attempt < MAX_FINAL_READ_ATTEMPTS; attempt++) {
            events.runFor(CONVERGENCE_POLL_MILLIS);
            if (reads.stream().allMatch(ClientRequest::isAcknowledged)) {
                break;
            }
            reads.replaceAll(
                    read -> read.isAcknowledged() || read.isPending() ? read : submit("auditor", read.getProgram()));
        }
        return reads;
    }
}
