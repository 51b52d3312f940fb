package dev.untaint.simulator.invariant;

import dev.untaint.model.record.Op;
import dev.untaint.model.record.Rerun;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.EffectBatch;
import dev.untaint.simulator.cluster.DurableRecord;
import dev.untaint.simulator.workload.EffectType;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Each emit of a request that no repair has undone has an effect of its own, with its key, type and payload. It is on a
 * worklist, or no repair has reversed it. {@link EffectInvariant} compares the latter with the outside world.
 */
final class SurvivingEmitInvariant implements Invariant {
    private record Content(String service, String key, String type, long payloadDigest) {
        Content(DurableRecord durable, String key, String type, byte[] payload) {
            this(durable.shard().service(), key, type, Rerun.PriorEffect.computeDigest(payload));
        }
    }

    @Override
    public String getPromise() {
        return "surviving emits";
    }

    @Override
    public void check(RunRecord run, Consumer<String> report) {
        checkDeferredEmits(run, report);
        if (run.model().hasCorrectedHistory()) {
            return; // PairingInvariant checks the emits of a corrected history.
        }
        Map<Long, Content> contentsById = collectEffects(run);
        Set<Long> usedIds = new HashSet<>();
        run.forEachOp(Op.Emit.class, (step, emit) -> {
            if (step.details().pairedEmits().isEmpty()
                    && !run.model().isMember(step.request().id())) {
                usedIds.add(emit.effectId());
            }
        });
        run.forEachRecord(StreamRecord.Step.class, (durable, step) -> {
            for (StepDetails.PairedEmit paired : step.details().pairedEmits()) {
                if ((paired.withheld() || paired.isRepetition())
                        && !run.model().isMember(step.request().id())) {
                    StepDetails.PairedEmit.Pairing pairing = Objects.requireNonNull(paired.pairing());
                    var content =
                            new Content(durable.shard().service(), step.key(), pairing.type(), pairing.payloadDigest());
                    Content partner = contentsById.get(paired.effectId());
                    boolean isReconciled = paired.isRepetition()
                            && partner != null
                            && EffectType.valueOf(partner.type) == EffectType.TRANSFER
                            && content.equals(
                                    new Content(partner.service, partner.key, partner.type, content.payloadDigest));
                    if (!(isReconciled || content.equals(partner)) || !usedIds.add(paired.effectId())) {
                        report.accept(paired + " is neither executed nor on a worklist: " + durable);
                    }
                }
            }
        });
    }

    /** Each deferred effect has one decision, unless a repair has ended it first, and no attempt before that. */
    private static void checkDeferredEmits(RunRecord run, Consumer<String> report) {
        Set<Long> undecidedIds = new HashSet<>();
        run.forEachRecord(StreamRecord.class, (durable, record) -> {
            boolean isLegal = switch (record) {
                case StreamRecord.EffectsDeferred deferred ->
                    deferred.effects().stream().allMatch(effect -> undecidedIds.add(effect.effectId()));
                case StreamRecord.EffectAdmitted admitted -> undecidedIds.remove(admitted.effectId());
                case StreamRecord.EmitHeld held ->
                    undecidedIds.remove(held.pairing().getEffectId());
                case StreamRecord.EffectAttempted attempted -> !undecidedIds.contains(attempted.effectId());
                default -> true;
            };
            if (!isLegal) {
                report.accept("a deferred effect has two decisions, or an attempt without one: " + durable);
            }
            EffectBatch.forEachStatus(record, resolved -> undecidedIds.remove(resolved.effectId()));
        });
        undecidedIds.forEach(id -> report.accept("the deferred effect " + id + " has no decision"));
    }

    private static Map<Long, Content> collectEffects(RunRecord run) {
        Map<Long, Content> contentsById = new HashMap<>();
        run.forEachRecord(StreamRecord.Step.class, (durable, step) -> {
            for (Op op : step.details().omitRepetitions(step.ops())) {
                if (op instanceof Op.Emit emit) {
                    contentsById.put(emit.effectId(), new Content(durable, step.key(), emit.type(), emit.payload()));
                }
            }
        });

        run.forEachRecord(
                StreamRecord.class,
                (_, record) -> EffectBatch.forEachStatus(record, resolved -> {
                    if (resolved.status().isReversed()) {
                        contentsById.remove(resolved.effectId());
                    }
                }));
        return contentsById;
    }
}
