package dev.untaint.simulator.invariant;

import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.oracle.Check;
import dev.untaint.oracle.replay.EffectPairing.Pair;
import dev.untaint.oracle.replay.EffectPairing.Reconciliation;
import dev.untaint.oracle.replay.EffectPairing.Status;
import dev.untaint.oracle.replay.Key;
import dev.untaint.oracle.replay.RepairResult;
import dev.untaint.simulator.replay.CorrectedHistories;
import dev.untaint.simulator.replay.RecordConverter;
import dev.untaint.simulator.workload.EffectSink;
import dev.untaint.simulator.workload.ReconcilerExecution;
import dev.untaint.simulator.workload.ServiceKey;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** P5: each repair pairs, holds and reconciles what the serial oracle does, and a reconciler runs once and first. */
final class PairingInvariant implements Invariant {
    @Override
    public String getPromise() {
        return "P5";
    }

    @Override
    public void check(RunRecord run, Consumer<String> report) {
        List<EffectRow> rows = EffectRow.listAll(run);

        for (CorrectedHistories.Epoch epoch : run.histories().getEpochs()) {
            RepairResult expected = epoch.result();
            List<EffectRow> knownRows =
                    rows.stream().filter(row -> row.isKnownTo(expected.epoch())).toList();
            List<EffectRow> statusRows =
                    knownRows.stream().filter(row -> !row.endsReconciliation()).toList();
            checkPairs(expected, statusRows, report);
            ReplayInvariant.compareRows(
                    run,
                    expected.epoch(),
                    Check.EFFECTS,
                    expected.effects().held().stream(),
                    listHeldEmits(statusRows).stream());
            ReplayInvariant.compareRows(
                    run,
                    expected.epoch(),
                    Check.EFFECTS,
                    expected.effects().reconciliations().stream(),
                    knownRows.stream()
                            .filter(row -> row.epoch() == expected.epoch()
                                    && row.endsReconciliation()
                                    && row.timestamp() < run.getDurableState().getDoneTimestamp(row.epoch()))
                            .flatMap(PairingInvariant::streamReconciliation));
        }
        checkReconcilerSteps(run, rows, report);
        for (EffectSink.Delivery delivery : run.deliveries()) {

            run.histories()
                    .getOracle()
                    .checkExecutedEffect(
                            delivery.effectId(),
                            RecordConverter.convertBytes(delivery.payload().getBytes(StandardCharsets.UTF_8)));
        }
    }

    /** A status holds until a later one replaces it, or until its effect leaves the pairing. */
    private static void checkPairs(RepairResult expected, List<EffectRow> rows, Consumer<String> report) {
        Map<Long, Pair> pairs = new TreeMap<>();
        rows.stream().filter(EffectRow::hasEffect).forEach(row -> {
            boolean isSettled = row.epoch() < expected.epoch() && row.status().isReversed();
            pairs.compute(
                    row.effectId(),
                    (_, _) -> isSettled || row.status() == EffectStatus.UNCHANGED ? null : convertRow(row));
        });
        Map<Long, Pair> expectedPairs = expected.effects().pairs();
        Stream.concat(pairs.keySet().stream(), expectedPairs.keySet().stream())
                .distinct()
                .filter(id -> !Objects.equals(pairs.get(id), expectedPairs.get(id)))
                .forEach(id -> report.accept("in epoch " + expected.epoch() + ", effect " + id + " has the report "
                        + pairs.get(id) + ", expected " + expectedPairs.get(id)));
    }

    private static Pair convertRow(EffectRow row) {
        Status status = switch (row.status()) {
            case CANCELLED -> Status.CANCELLED;

            case CHANGED -> Status.CHANGED;
            default -> Status.UNPAIRED;
        };
        return new Pair(
                status,
                row.pairing() == null ? null : convertPayload(row.pairing().getEmitPayload()));
    }

    private static Collection<RepairResult.Emit> listHeldEmits(List<EffectRow> rows) {
        Map<List<Object>, RepairResult.Emit> held = new LinkedHashMap<>();
        for (EffectRow row : rows) {
            EffectPairing pairing = row.pairing();
            if (pairing != null && pairing.emit() != null) {
                EffectPairing.Emit emit = pairing.emit();
                Key key = new Key(row.service(), pairing.key());
                held.compute(
                        List.of(key, emit.getId()),
                        (_, _) -> row.status() != EffectStatus.HELD
                                ? null
                                : RecordConverter.convertEmit(row.service(), pairing));
            }
        }
        return held.values();
    }

    private static Stream<Reconciliation> streamReconciliation(EffectRow row) {
        EffectPairing pairing = row.pairing();
        return pairing != null && pairing.reconciliation() != null
                ? Stream.of(new Reconciliation(
                        row.effectId(),
                        convertPayload(pairing.reconciliation().previousPayload()),
                        convertPayload(pairing.getReconciledPayload())))
                : Stream.empty();
    }

    private static void checkReconcilerSteps(RunRecord run, List<EffectRow> rows, Consumer<String> report) {
        Map<Long, EffectPairing> pairingsByRequest = new TreeMap<>();
        for (EffectRow row : rows) {
            EffectPairing pairing = row.pairing();
            EffectPairing.Reconciliation ended = pairing == null ? null : pairing.reconciliation();
            if (ended != null
                    && ended.hasEnded()
                    && !ended.error().contains("max_fields_per_key")
                    && !ended.error().contains("cannot add")
                    && !ended.error().endsWith("is retired")) {
                pairingsByRequest.put(ended.requestId(), pairing);
            }
        }
        Map<ServiceKey, Integer> lastEpochs = new HashMap<>();
        run.forEachRecord(StreamRecord.Step.class, (durable, step) -> {
            ServiceKey key = new ServiceKey(durable.shard().service(), step.key());
            if (step.request().isReconciler()) {
                EffectPairing pairing = pairingsByRequest.remove(step.request().id());
                if (pairing == null
                        || ((Op.Add) step.ops().getFirst()).delta()
                                != ReconcilerExecution.computeDelta(
                                        Objects.requireNonNull(pairing.reconciliation())
                                                .previousPayload(),
                                        pairing.getReconciledPayload())
                        || (!pairing.source().isLate()
                                && lastEpochs.getOrDefault(key, 0)
                                        >= pairing.source().epoch())) {
                    report.accept(
                            "a reconciler ran twice, late or with other payloads than " + pairing + ": " + durable);
                }
            } else if (step.hasHandlerRun()) {
                lastEpochs.put(key, step.epoch());
            }
        });
        pairingsByRequest.values().forEach(pairing -> report.accept("no reconciler ran for " + pairing));
    }

    private static dev.untaint.oracle.Value.@Nullable Bytes convertPayload(byte @Nullable [] payload) {
        return payload == null ? null : RecordConverter.convertBytes(payload);
    }
}
