package dev.untaint.benchmarks.verification;

import dev.untaint.api.HandlerDefinition;
import dev.untaint.api.HandlerOption;
import dev.untaint.api.Service;
import dev.untaint.oracle.Value;
import dev.untaint.oracle.replay.Application;
import dev.untaint.oracle.replay.CallSite;
import dev.untaint.oracle.replay.Handler;
import dev.untaint.oracle.replay.Target;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/** Presents services to the oracle of a replay. They must not use the ids that {@code send} and {@code emit} return. */
final class ServiceApplication implements Application {
    private final Map<String, Service> services;

    /** Derived ids are negative, so that they differ from all recorded ones. */
    private final AtomicLong lastDerivedId = new AtomicLong();

    private final Map<Long, Long> replacementIds = new ConcurrentHashMap<>();

    ServiceApplication(List<Service> services) {
        this.services = services.stream().collect(Collectors.toMap(Service::name, service -> service));
    }

    @Override
    public boolean isReplayable(Target root) {
        return getHandler(root).options().contains(HandlerOption.RESUBMITTABLE);
    }

    @Override
    public Handler createHandler(CallSite call, Value.Bytes input) {
        return new RestartingHandler<>(getHandler(call.target()), call, input);
    }

    @Override
    public long deriveReplacementId(long abortedId) {
        return replacementIds.computeIfAbsent(abortedId, _ -> lastDerivedId.decrementAndGet());
    }

    @Override
    public long deriveChildId(CallSite call, Target target, long delayMillis, int occurrence) {
        return lastDerivedId.decrementAndGet();
    }

    @Override
    public long deriveEffectId(CallSite call, String type, int occurrence) {
        return lastDerivedId.decrementAndGet();
    }

    @Override
    public boolean hasCompensator(String service, String effectType) {
        return Objects.requireNonNull(getService(service).effects().get(effectType))
                        .compensator()
                != null;
    }

    private Service getService(String name) {
        return Objects.requireNonNull(services.get(name), name);
    }

    private HandlerDefinition<?, ?> getHandler(Target target) {
        return Objects.requireNonNull(
                getService(target.key().service()).handlers().get(target.handler()));
    }
}
