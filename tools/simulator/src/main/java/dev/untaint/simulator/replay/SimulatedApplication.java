package dev.untaint.simulator.replay;

import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.CallId;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.replay.DerivedIds;
import dev.untaint.model.step.DeploymentHistory;
import dev.untaint.model.step.Digests;
import dev.untaint.model.step.Invocation;
import dev.untaint.model.step.Limits;
import dev.untaint.model.topology.LayoutChange;
import dev.untaint.oracle.replay.Application;
import dev.untaint.oracle.replay.CallSite;
import dev.untaint.oracle.replay.Handler;
import dev.untaint.oracle.replay.Key;
import dev.untaint.oracle.replay.Order;
import dev.untaint.oracle.replay.Reply;
import dev.untaint.oracle.replay.Target;
import dev.untaint.oracle.replay.Versions;
import dev.untaint.simulator.workload.CallRegistry;
import dev.untaint.simulator.workload.Deployment;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.ProgramInterpreter;
import dev.untaint.simulator.workload.ServiceKey;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One version of the simulated services' code, for the oracle. */
record SimulatedApplication(
        CallRegistry registry, Deployment deployment, int version, Limits limits, OriginalRecords records)
        implements Application {
    /** Stands for code that has every version, so that it reproduces each complete record. */
    static final int ALL_VERSIONS = -1;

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
        int revision = Objects.requireNonNull(deployment.findRevision(version, invocation.handler()));
        return new ExecutionHandler(new ProgramInterpreter(registry, revision, invocation));
    }

    @Override
    public List<Code> listVersions(CallSite call, Order order) {
        String handler = call.target().handler();
        if (version == ALL_VERSIONS) {
            return IntStream.rangeClosed(0, deployment.getVersion())
                    .filter(other -> deployment.findRevision(other, handler) != null)
                    .mapToObj(other -> new Code(withVersion(other), true, false))
                    .toList();
        }
        List<Versions.Registered> registered = new ArrayList<>();
        for (int earlier : deployment.listEarlierVersions(version)) {
            registered.add(registerVersion(earlier, deployment.registersHandler(earlier, handler)));
        }
        registered.add(registerVersion(version, deployment.findRevision(version, handler) != null));
        Key key = call.target().key();
        NavigableMap<Long, String> recorded =
                deployment.listRecordedVersions(new ServiceKey(key.service(), key.name()));
        recorded.put(Long.MIN_VALUE, DeploymentHistory.UNKNOWN_VERSION);
        var versions = new Versions(List.copyOf(recorded.values()), registered);
        List<Long> timestamps = List.of();
        if (call.originalPath() != null) {
            var callId = new CallId(call.request().id(), call.originalPath());
            Integer executed = deployment.findExecutedVersion(callId);
            if (executed != null) {
                return versions.listCode(Deployment.formatVersion(executed));
            }
            timestamps = records.listTimestamps(callId);
        }
        List<List<Code>> codeByStep = (timestamps.isEmpty() ? List.of(order.timestamp()) : timestamps)
                .stream()
                        .map(timestamp ->
                                versions.listCode(recorded.floorEntry(timestamp).getValue()))
                        .toList();
        // A call that another handler has resumed has no exact code.
        return codeByStep.stream().distinct().count() == 1
                ? codeByStep.getLast()
                : codeByStep.getLast().stream()
                        .map(code -> new Code(code.application(), true, code.isLookupResult()))
                        .toList();
    }

    private Versions.Registered registerVersion(int other, boolean hasHandler) {
        return new Versions.Registered(Deployment.formatVersion(other), hasHandler ? withVersion(other) : null);
    }

    private Application withVersion(int other) {
        return new SimulatedApplication(registry, deployment, other, limits, records);
    }

    @Override
    public long deriveWakeTimestamp(long predecessor, long durationMillis, long requestId) {
        return Timestamps.deriveWakeup(predecessor, durationMillis, requestId);
    }

    @Override
    public @Nullable Reply findRefusal(Target target, Order order) {
        String service = target.key().service();
        boolean isRetired = false;
        for (LayoutChange change : records.topology.getChanges()) {
            if (change instanceof LayoutChange.SetRetired(String name, boolean retired, long timeMillis)
                    && name.equals(service)
                    && timeMillis <= Timestamps.getTimeMillis(order.timestamp())) {
                isRetired = retired;
            }
        }
        return isRetired ? Reply.ofFailure(Reply.Status.INVALID_REQUEST, "service " + service + " is retired") : null;
    }

    @Override
    public boolean isRefusal(Reply reply) {
        return reply.status() == Reply.Status.INVALID_REQUEST
                && reply.body() != null
                && new String(reply.body().bytes(), StandardCharsets.UTF_8).endsWith(" is retired");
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
