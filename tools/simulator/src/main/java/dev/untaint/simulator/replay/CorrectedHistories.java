package dev.untaint.simulator.replay;

import dev.untaint.control.coordinator.Repair;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.EffectBatch;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.repair.Pin;
import dev.untaint.model.replay.Removal;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.step.Limits;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.oracle.Check;
import dev.untaint.oracle.OperationEvaluator;
import dev.untaint.oracle.replay.Application;
import dev.untaint.oracle.replay.EffectFacts;
import dev.untaint.oracle.replay.Key;
import dev.untaint.oracle.replay.RepairClaim;
import dev.untaint.oracle.replay.RepairResult;
import dev.untaint.oracle.replay.ReplayOracle;
import dev.untaint.oracle.replay.Request;
import dev.untaint.oracle.replay.StopCause;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.DurableRecord;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.environment.EventQueue;
import dev.untaint.simulator.workload.CallRegistry;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.Deployment;
import dev.untaint.simulator.workload.ServiceKey;
import dev.untaint.simulator.workload.ServiceOperation;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** Runs the {@link ReplayOracle} through all repairs of a run, and keeps what it expects of each. */
public final class CorrectedHistories {
    public static final OperationEvaluator EVALUATOR =
            (_, operation, current, argument) -> RecordConverter.convertValue(ServiceOperation.valueOf(operation)
                    .apply(RecordConverter.restoreValue(current), RecordConverter.restoreValue(argument)));

    /**
     * The corrected history of one repair, and the calls that the repair reported.
     *
     * @param steps in order; they have no positions
     */
    public record Epoch(
            Closure closure,
            RepairResult result,
            Map<ServiceKey, Map<String, Value>> state,
            List<DurableRecord> steps,
            List<ReportedRevisions.Row> reportedCalls) {}

    private final ReplayOracle oracle = new ReplayOracle(EVALUATOR);
    private final List<Epoch> epochs = new ArrayList<>();
    private final Map<Pin, Long> pinStartTimestamps = new HashMap<>();
    private final OriginalRecords records;

    private final DurableState state;
    private final IntFunction<Application> createApplication;
    private final Deployment deployment;
    private final long retentionMillis;

    public CorrectedHistories(
            Cluster cluster, CallRegistry registry, Deployment deployment, List<ClientRequest> requests) {
        this.deployment = deployment;
        retentionMillis = cluster.getOptions().retentionMillis();
        state = cluster.getDurableState();
        records = new OriginalRecords(state);
        Limits limits = cluster.getOptions().shardOptions().limits();
        createApplication = version -> new SimulatedApplication(registry, deployment, version, limits, records);
        List<SentChild> children = SentChild.listAll(state);

        addCauses(requests);
        records.listSteps().forEach(oracle::addStep);
        records.listSupersededSteps().forEach(oracle::addSupersededStep);
        List<EffectResumption> resumptions = EffectResumption.listAll(state);
        Map<ShardInfo, Long> replacedIds = new HashMap<>();
        for (DurableRecord durable : state.getRecords()) {
            if (durable.record() instanceof StreamRecord.EffectsPaired paired
                    && paired.pairings().stream().anyMatch(EffectPairing::isReplacedByRelease)) {
                replacedIds.put(durable.shard(), paired.pairings().getFirst().getEffectId());
            } else if (durable.record() instanceof StreamRecord.EmitHeld held) {
                oracle.holdDeferredEmit(held.epoch(), held.pairing().getEffectId());
            } else if (durable.record() instanceof StreamRecord.EffectOutcomeRecorded outcome
                    && !outcome.isExecuted()) {
                oracle.cancelUnexecutedEffect(outcome.epoch(), outcome.effectId());
            } else if (durable.record() instanceof StreamRecord.EffectReleased(int _, EffectPairing released)
                    && !resumptions.contains(new EffectResumption(released.getEffectId(), durable.timestamp()))) {
                Long changedId = replacedIds.remove(durable.shard());
                if (changedId != null) {
                    oracle.replaceChangedEffect(
                            released.source().epoch(),
                            changedId,
                            RecordConverter.convertEmit(durable.shard().service(), released));
                }
                oracle.releaseEffect(
                        released.source().epoch(),
                        released.getEffectId(),
                        RecordConverter.convertEmit(durable.shard().service(), released));
            }
        }
        children.stream()
                .filter(SentChild::isReleased)
                .forEach(child -> oracle.releaseChild(
                        child.epoch(),
                        child.request().getHeldId(),
                        child.request().id()));
        LongSet removedIds = new LongOpenHashSet();
        for (Closure closure : state.getClosures(0)) {
            for (MemberBatch batch : closure.withoutEmits().batches()) {
                Arrays.stream(batch.ids()).forEach(removedIds::remove);
                Arrays.stream(batch.ids())
                        .filter(id -> !MemberBatch.isKept(closure.findCause(id)))
                        .forEach(removedIds::add);
            }
            closure.pins()
                    .forEach(pin -> pinStartTimestamps.computeIfAbsent(pin, _ -> findPinStartTimestamp(pin, closure)));
            List<ReportedRevisions.Row> calls = ReportedRevisions.listCalls(state, closure);
            RepairResult result =
                    oracle.applyRepair(createClaim(closure, removedIds, calls), findFacts(closure.epoch()));

            epochs.add(new Epoch(closure, result, copyState(), copySteps(closure), calls));
            logEpoch(cluster.getEvents(), epochs.getLast());
        }
    }

    private void addCauses(List<ClientRequest> requests) {
        requests.stream()
                .flatMap(request -> Stream.ofNullable(request.getCause()))
                .forEach(cause -> oracle.addEmitter(cause.requestId()));
        for (DurableRecord durable : state.getRecords()) {
            if (durable.record() instanceof StreamRecord.Step step
                    && step.details().findConsequenceCause() != null) {
                Cause cause = step.details().findConsequenceCause();
                oracle.addCause(step.request().id(), cause.requestId(), cause.effectId());
            }
        }
    }

    public ReplayOracle getOracle() {
        return oracle;
    }

    /** Element i is that of epoch i + 1. */
    public List<Epoch> getEpochs() {
        return epochs;
    }

    /** Returns the pins of {@code epoch}, with and without those that services may have declared since. */
    public List<Set<Pin>> listPossiblePins(int epoch) {
        Set<Pin> pins =
                epoch == 0 ? Set.of() : Set.copyOf(epochs.get(epoch - 1).closure.pins());
        Set<Pin> allPins = new HashSet<>(pins);
        for (ShardInfo shard : state.getTopology().getShards()) {
            deployment.getPinnedFields().forEach(field -> allPins.add(new Pin(shard.service(), field)));
        }
        return Stream.of(pins, allPins).distinct().toList();
    }

    /** Returns the steps {@code records} without their ops on pinned fields, which spread no taint. */
    public static List<DurableRecord> removePinnedOps(List<DurableRecord> records, Set<Pin> pins) {
        if (pins.isEmpty()) {
            return records;
        }
        return records.stream()
                .map(durable -> {
                    var step = (StreamRecord.Step) durable.record();
                    List<Op> ops = step.ops().stream()
                            .filter(op -> !(op instanceof Op.FieldOp access
                                    && pins.contains(new Pin(durable.shard().service(), access.field()))))
                            .toList();
                    return new DurableRecord(
                            durable.timestamp(),
                            durable.shard(),
                            durable.position(),
                            new StreamRecord.Step(
                                    step.request(),
                                    step.callPath(),
                                    step.key(),
                                    "",
                                    0,
                                    step.epoch(),
                                    ops,
                                    null,
                                    0,
                                    null));
                })
                .toList();
    }

    /** Returns false if the request has not ended, or provably lacks the record of a step of its programs. */
    public boolean isComplete(long requestId) {
        return oracle.isComplete(requestId, createApplication.apply(SimulatedApplication.ALL_VERSIONS));
    }

    private static void logEpoch(EventQueue events, Epoch epoch) {
        int number = epoch.closure.epoch();
        epoch.reportedCalls.forEach(row -> events.log(() -> "reported in epoch " + number + ": " + row));
        epoch.steps.forEach(step -> events.log(() -> "expected in epoch " + number + ": " + step.record()));
    }

    /** A selector marks a new child as if it had been created by its send. */
    private boolean isMarked(Selector selector, Request request) {
        return selector.matches(records.restoreRequest(request).withSendMillis(request.timeMillis()));
    }

    private RepairClaim createClaim(Closure closure, LongSet removedIds, List<ReportedRevisions.Row> calls) {
        Repair repair = getRepair(closure.repairId());
        Map<Long, RepairClaim.Stop> stops = new HashMap<>();
        for (ReportedRevisions.Row row : calls) {
            Removal removal = row.call().changes().removal();
            if (removal != null && removal.stopReason() != null) {
                stops.put(
                        row.call().request().id(),
                        new RepairClaim.Stop(
                                removal.pass(),
                                StopCause.listCauses(removal.stopReason().name().toLowerCase(Locale.ROOT))));
            }
        }
        return new RepairClaim(
                RepairClaim.Kind.valueOf(repair.kind().name()),
                repair.kind().hasTarget()
                        ? Objects.requireNonNull(
                                        getRepair(repair.targetRepairId()).findCommit())
                                .epoch()
                        : 0,
                closure.getCutoverTimestamp(),
                request -> !repair.kind().hasTarget() && isMarked(closure.selector(), request),
                (service, field) -> closure.pins().contains(new Pin(service, field)),
                createApplication.apply(deployment.getVersion(closure.epoch())),
                new LongOpenHashSet(removedIds),
                LongOpenHashSet.toSet(
                        removedIds.longStream().filter(id -> closure.findCause(id) == MemberBatch.UNSENT)),
                stops,
                repair.getRetainedFromMillis(retentionMillis),
                (service, field) -> pinStartTimestamps.getOrDefault(new Pin(service, field), 0L));
    }

    /** A pin may be accepted once all writes that earlier repairs have changed are past the retention. */
    private long findPinStartTimestamp(Pin pin, Closure closure) {
        OptionalLong changeTimestamp = epochs.isEmpty()
                ? OptionalLong.empty()
                : new PinnedHistory(state, pin).findLastChangeTimestamp(epochs.getLast());
        long retainedFromMillis = getRepair(closure.repairId()).getRetainedFromMillis(retentionMillis);
        if (changeTimestamp.isPresent()
                && Timestamps.getTimeMillis(changeTimestamp.getAsLong()) >= retainedFromMillis) {
            oracle.compareRows(
                    Check.PINS, List.of(), List.of(pin + " with a retained write that a repair has changed"));
        }
        return changeTimestamp.orElse(-1) + 1;
    }

    public Repair getRepair(long repairId) {
        return state.getRepairs().stream()
                .filter(repair -> repair.id() == repairId)
                .findFirst()
                .orElseThrow();
    }

    /** A fence holds effects, so no attempt lies between a commit and an activation. */
    private EffectFacts findFacts(int epoch) {
        LongSet attemptedIds = new LongOpenHashSet();
        LongSet compensatedIds = new LongOpenHashSet();
        LongSet abandonedIds = new LongOpenHashSet();
        BiConsumer<Long, EffectStatus> addStatus = (effectId, status) -> {
            if (status == EffectStatus.COMPENSATED) {
                compensatedIds.add(effectId.longValue());
            } else if (status == EffectStatus.UNKNOWN) {
                abandonedIds.add(effectId.longValue());
            }
        };
        state.getRecords().stream()
                .takeWhile(durable -> durable.timestamp() < state.getCommitTimestamp(epoch))
                .forEach(durable -> {
                    if (durable.record() instanceof StreamRecord.EffectAttempted attempt) {
                        attemptedIds.add(attempt.effectId());
                        abandonedIds.remove(attempt.effectId());
                    } else if (durable.record() instanceof StreamRecord.EffectOutcomeRecorded outcome) {
                        abandonedIds.remove(outcome.effectId());
                    } else if (durable.record() instanceof StreamRecord.EffectsPaired paired) {
                        paired.pairings()
                                .forEach(pairing -> addStatus.accept(
                                        pairing.getEffectId(),
                                        pairing.hasUnknownOutcome() ? EffectStatus.UNKNOWN : pairing.status()));
                    }
                    EffectBatch.forEachStatus(
                            durable.record(), resolved -> addStatus.accept(resolved.effectId(), resolved.status()));
                });
        Set<Key> reportedKeys = new HashSet<>();
        for (DurableRecord durable : state.getRecords()) {
            if (durable.record() instanceof StreamRecord.EffectsPaired paired && paired.epoch() == epoch) {
                // A late pairing follows the repair, and is no part of its report.
                paired.pairings().stream()
                        .filter(pairing -> !pairing.source().isLate())
                        .forEach(pairing ->
                                reportedKeys.add(new Key(durable.shard().service(), pairing.key())));
            }
        }
        return new EffectFacts(
                attemptedIds::contains,
                compensatedIds::contains,
                reportedKeys::contains,
                _ -> false,
                abandonedIds::contains);
    }

    private Map<ServiceKey, Map<String, Value>> copyState() {
        Map<ServiceKey, Map<String, Value>> keys = new HashMap<>();
        oracle.copyCorrectedState()
                .forEach((key, fields) ->
                        keys.put(new ServiceKey(key.service(), key.name()), RecordConverter.restoreFields(fields)));
        return keys;
    }

    private List<DurableRecord> copySteps(Closure closure) {
        List<DurableRecord> steps = new ArrayList<>();
        oracle.forEachCorrectedStep(step -> {
            Key key = step.key();
            List<Op> ops =
                    step.actions().stream().map(RecordConverter::restoreOp).toList();
            RequestInfo request = records.restoreRequest(step.request());
            steps.add(new DurableRecord(
                    Math.min(steps.size() + 1L, state.getCommitTimestamp(closure.epoch())),
                    Objects.requireNonNull(state.getTopology().findOwner(key.service(), key.name())),
                    0,
                    new StreamRecord.Step(
                            request,
                            "",
                            key.name(),
                            "",
                            0,
                            closure.epoch(),
                            ops,
                            null,
                            0,
                            null,
                            step.order().timestamp(),
                            StepDetails.NONE)));
        });
        return steps;
    }
}
