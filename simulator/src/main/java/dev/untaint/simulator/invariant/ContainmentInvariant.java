package dev.untaint.simulator.invariant;

import dev.untaint.core.record.Op;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.EffectSink;
import dev.untaint.simulator.workload.Responder;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/** While a containment is reported to be in force, its principal starts no command and executes no new effect. */
final class ContainmentInvariant implements Invariant {
    @Override
    public String getPromise() {
        return "containment";
    }

    @Override
    public void check(RunRecord run, Consumer<String> report) {
        for (Responder.ContainedPeriod period : run.responder().getPeriods()) {
            for (ClientRequest request : run.acknowledgedRequests()) {
                if (!request.getProgram().isQuery()
                        && request.getPrincipal().equals(period.principal())
                        && request.getStartTimestamp() > period.startTimestamp()
                        && request.getEndTimestamp() < period.endTimestamp()) {
                    report.accept(request + " succeeded during " + period);
                }
            }
            checkEffects(run, period, report);
        }
    }

    private static void checkEffects(RunRecord run, Responder.ContainedPeriod period, Consumer<String> report) {
        Set<Long> heldIds = new HashSet<>();
        run.forEachRecord(StreamRecord.Step.class, (durable, step) -> {
            if (durable.timestamp() > period.startTimestamp()
                    && step.request().principal().equals(period.principal())) {
                for (Op op : step.ops()) {
                    if (op instanceof Op.Emit emit) {
                        heldIds.add(emit.effectId());
                    }
                }
            }
        });
        for (EffectSink.Delivery delivery : run.deliveries()) {
            if (heldIds.contains(delivery.effectId()) && delivery.timestamp() < period.endTimestamp()) {
                report.accept(delivery + " started during " + period);
            }
        }
    }
}
