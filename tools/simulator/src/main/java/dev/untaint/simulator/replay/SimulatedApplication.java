package dev.untaint.simulator.replay;

import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.replay.DerivedIds;
import dev.untaint.model.step.Digests;
import dev.untaint.model.step.Invocation;
import dev.untaint.model.step.Limits;
import dev.untaint.oracle.replay.Application;
import dev.untaint.oracle.replay.CallSite;
import dev.untaint.oracle.replay.Handler;
import dev.untaint.oracle.replay.Key;
import dev.untaint.oracle.replay.Order;
import dev.untaint.oracle.replay.Target;
import dev.untaint.simulator.workload.CallRegistry;
import dev.untaint.simulator.workload.Deployment;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.ProgramInterpreter;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** One version of the simulated services' code, for the oracle. */
record SimulatedApplication(
        CallRegistry registry, Deployment deployment, int version, Limits limits, OriginalRecords records)
        implements Application {
    @Override
    public boolean isReplayable(Target root) {
        return deployment.isReplayable(root.handler());
    }

    @Override
    public Handler createHandler(CallSite call, dev.untaint.oracle.Value.Bytes input) {
        RequestInfo request = records.restoreRequest(call.request());
        String path = createPath(call);
        var invocation = new Invocation(
                request,
                path,
                call.target().key().name(),
                call.target().handler(),
                input.bytes(),
                Objects.requireNonNullElse(call.originalSeed(), Digests.deriveSeed(request.id(), path)));
        return new ExecutionHandler(new ProgramInterpreter(registry, version, invocation));
    }

    @Override
    public List<Code> listVersions(CallSite call, Order order) {

        return Stream.concat(Stream.of(version), deployment.listEarlierVersions(version).reversed().stream())
                .map(other -> new Code(
                        new SimulatedApplication(registry, deployment, other, limits, records),
                        false,
                        other == version))
                .toList();
    }

    @Override
    public long deriveWakeTimestamp(long predecessor, long durationMillis, long requestId) {
        return Timestamps.deriveWakeup(predecessor, durationMillis, requestId);
    }

    @Override
    public long deriveReplacementId(long abortedId) {
        return DerivedIds.deriveReplacementId(abortedId);
    }

    @Override
    public boolean hasCompensator(String service, String effectType) {
        return EffectType.valueOf(effectType) == EffectType.RESERVATION;
    }

    @Override
    public long deriveChildId(CallSite call, Target target, long delayMillis, int occurrence) {
        return DerivedIds.deriveChildId(
                call.request().id(),
                createPath(call),
                target.key().service(),
                target.key().name(),
                target.handler(),
                delayMillis,
                occurrence);
    }

    @Override
    public long deriveEffectId(CallSite call, String type, int occurrence) {
        return DerivedIds.deriveEffectId(call.request().id(), createPath(call), type, occurrence);
    }

    @Override
    public boolean hasReconciler(String service, String effectType) {
        return EffectType.valueOf(effectType) == EffectType.TRANSFER;
    }

    @Override
    public int getMaxFieldsPerKey() {
        return limits.maxFieldsPerKey();
    }

    private static String createPath(CallSite call) {
        if (call.originalPath() != null) {
            return call.originalPath();
        } else if (call.caller() == null) {
            return "";
        }
        Key key = call.target().key();
        return DerivedIds.createCalleePath(
                createPath(call.caller()),
                DerivedIds.deriveCalleeId(
                        key.service(), key.name(), call.target().handler(), call.occurrence()));
    }
}
