package dev.untaint.simulator.invariant;

import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.TraceId;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.workload.ClientRequest;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A command is refused for its cause only if a repair has taken the effect's emit away, and starts only if the emit is
 * there. Its record has the cause. A refusal has a record, as has the failure of a reconciler's descendant. The oracles
 * check what repairs do with it.
 */
final class CauseInvariant implements Invariant {
    @Override
    public String getPromise() {
        return "causes";
    }

    @Override
    public void check(RunRecord run, Consumer<String> report) {
        Map<TraceId, Cause> namedCauses = new HashMap<>();
        Set<Long> refusedEffectIds = new HashSet<>();
        run.forEachRecord(
                StreamRecord.ConsequenceRefused.class, (_, record) -> refusedEffectIds.add(record.effectId()));
        for (ClientRequest request : run.requests()) {
            Cause cause = request.getCause();
            if (cause != null && isRefusedForCause(request) && !refusedEffectIds.contains(cause.effectId())) {
                report.accept(request + " is refused without a record, so no worklist can list it");
            }
            if (cause != null) {
                namedCauses.put(request.getTraceId(), cause);
            }
            if (cause != null
                    && isRefusedForCause(request)
                    && (cause.kind() == Cause.Kind.RECONCILED
                            || !run.histories()
                                    .getOracle()
                                    .mayRefuseCause(
                                            cause.requestId(),
                                            cause.effectId(),
                                            request.getResponse().epoch()))) {
                report.accept(request + " is refused, but no repair has revoked " + cause);
            }
        }
        Set<Long> failedChildIds = new HashSet<>();
        run.forEachRecord(
                StreamRecord.ReconcilerChildFailed.class, (_, record) -> failedChildIds.add(record.requestId()));
        run.forEachRecord(StreamRecord.Step.class, (_, step) -> {
            if (step.request().isReconcilerDescendant()
                    && step.outcome() != null
                    && step.outcome() != Outcome.OK
                    && !failedChildIds.contains(step.request().id())) {
                report.accept(step.request() + " has failed without a record, so no worklist can list it");
            }
            if (step.input() != null && step.request().parentId() == Ids.NONE) {
                checkFirstStep(run, step, namedCauses.get(step.request().traceId()), report);
            }
        });
    }

    private static boolean isRefusedForCause(ClientRequest request) {
        return request.getEndTimestamp() != DurableState.NEVER
                && request.getResponse().output().outcome() == Outcome.REQUEST_UNDONE
                && new String(request.getResponse().output().body(), StandardCharsets.UTF_8)
                        .contains(Cause.REFUSAL_PREFIX);
    }

    private static void checkFirstStep(
            RunRecord run, StreamRecord.Step step, @Nullable Cause cause, Consumer<String> report) {
        Cause recorded = step.request().isReconciler() ? null : step.details().cause();
        if (!Objects.equals(cause, recorded)) {
            report.accept(step.request() + " has named " + cause + ", but its record has " + recorded);
        } else if (cause != null
                && Timestamps.compare(step.epoch(), step.timestamp(), cause.epoch(), cause.timestamp()) <= 0) {
            report.accept(step.request() + " precedes its " + cause);
        } else if (cause != null
                && cause.kind() != Cause.Kind.RECONCILED
                && run.histories().getOracle().mustRefuseCause(cause.requestId(), cause.effectId(), step.epoch())) {
            report.accept(step.request() + " has started in epoch " + step.epoch() + ", which lacks " + cause);
        }
    }
}
