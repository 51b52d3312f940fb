package dev.untaint.simulator.replay;

import dev.untaint.core.record.Ids;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.step.Digests;
import dev.untaint.core.step.Invocation;
import dev.untaint.core.step.Limits;
import dev.untaint.oracle.replay.Application;
import dev.untaint.oracle.replay.CallSite;
import dev.untaint.oracle.replay.Handler;
import dev.untaint.oracle.replay.Target;
import dev.untaint.simulator.workload.CallRegistry;
import dev.untaint.simulator.workload.ProgramInterpreter;
import java.util.Map;
import java.util.Objects;

/** The simulated services' code for the oracle of removals, which reproduces originals and reruns nothing. */
public record RemovalApplication(CallRegistry registry, Map<Long, RequestInfo> requests, Limits limits)
        implements Application {
    @Override
    public boolean isReplayable(Target root) {
        return false;
    }

    @Override
    public Handler createHandler(CallSite call, dev.untaint.oracle.Value.Bytes input) {
        RequestInfo request = Objects.requireNonNull(requests.get(call.request().id()));
        String path = Objects.requireNonNull(call.originalPath());
        long seed = Objects.requireNonNullElse(call.originalSeed(), Digests.deriveSeed(request.id(), path));
        var invocation = new Invocation(
                request, path, call.target().key().name(), call.target().handler(), input.bytes(), seed);
        return new ExecutionHandler(new ProgramInterpreter(registry, invocation));
    }

    @Override
    public long deriveReplacementId(long abortedId) {
        throw new IllegalStateException("a removal sends the aborted child " + abortedId);
    }

    /** Only a failed step needs an id that no record has, and it discards its sends and emits. */
    @Override
    public long deriveChildId(CallSite call, Target target, long delayMillis, int occurrence) {
        return Ids.NONE;
    }

    @Override
    public long deriveEffectId(CallSite call, String type, int occurrence) {
        return Ids.NONE;
    }

    @Override
    public int getMaxFieldsPerKey() {
        return limits.maxFieldsPerKey();
    }
}
