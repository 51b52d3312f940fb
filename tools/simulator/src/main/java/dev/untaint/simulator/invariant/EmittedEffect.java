package dev.untaint.simulator.invariant;

import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.oracle.replay.Key;
import dev.untaint.simulator.replay.EffectResumption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** An effect that a step has emitted and not listed, or that an operator has released. */
record EmittedEffect(Key key, long requestId, Op.Emit emit) {
    static List<EmittedEffect> listAll(RunRecord run) {
        List<EmittedEffect> effects = new ArrayList<>();
        run.forEachRecord(StreamRecord.Step.class, (durable, step) -> {
            for (Op op : step.details().omitRepetitions(step.ops())) {
                if (op instanceof Op.Emit emit) {
                    effects.add(new EmittedEffect(
                            new Key(durable.shard().service(), step.key()),
                            step.request().id(),
                            emit));
                }
            }
        });
        run.forEachRecord(
                StreamRecord.EmitHeld.class,
                (_, held) -> effects.removeIf(
                        effect -> effect.emit.effectId() == held.pairing().getEffectId()));
        List<EffectResumption> resumptions = EffectResumption.listAll(run.getDurableState());
        run.forEachRecord(StreamRecord.EffectReleased.class, (durable, released) -> {
            EffectPairing pairing = released.pairing();
            if (resumptions.contains(new EffectResumption(pairing.getEffectId(), durable.timestamp()))) {
                return;
            }
            effects.add(new EmittedEffect(
                    new Key(durable.shard().service(), pairing.key()),
                    Objects.requireNonNull(pairing.effect()).requestId(),
                    pairing.createReleasedEmit()));
        });
        return effects;
    }
}
