package dev.untaint.oracle.replay;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The commands that name an effect as their cause. Such a <b>consequence</b> must stop unless the pass has made the
 * effect's emit before it. It may also stop if its request has had several such emits, or if it has a compensator and
 * an earlier corrected history has lacked it. It may precede an emit that an earlier repair has moved to a later step.
 */
final class Causes {
    /** An effect, as the request that has emitted it knows it. */
    record EffectName(long requestId, long effectId) {}

    /** {@code order} is {@link Order#LAST} for an emit that an operator has released. */
    private record Source(RepairResult.Emit emit, Order order) {}

    private record Revocation(EffectName name, int epoch) {}

    /** A request that is reported with one of these has not lost its cause, which would take precedence. */
    private static final Set<StopCause> RERUN_CAUSES =
            Set.of(StopCause.NOT_REPLAYABLE, StopCause.FAILED, StopCause.PINNED_WRITE);

    private final Map<Revocation, Boolean> revocations = new HashMap<>();
    private final Map<Long, EffectName> causesByRequest = new HashMap<>();
    private final Map<Long, List<Long>> consequenceIdsByEmitter = new HashMap<>();
    private final Map<EffectName, Source> sources = new HashMap<>();

    /** Without their delays. */
    private final Set<RepairResult.Emit> originalEmits = new HashSet<>();

    private final Set<RepairResult.Emit> repeatedEmits = new HashSet<>();
    private final Set<EffectName> onceLostEffects = new HashSet<>();
    private final Set<EffectName> movedEffects = new HashSet<>();
    private final Set<Long> replacedEffectIds = new HashSet<>();

    /** The emits that one pass has made so far, of the requests with consequences. */
    final class PassEmits {
        private final Map<RepairResult.Emit, Order> firstOrders = new HashMap<>();
        private final Set<RepairResult.Emit> contents = new HashSet<>();

        void addEmit(RepairResult.Emit emit, Order order) {
            if (consequenceIdsByEmitter.containsKey(emit.requestId())) {
                firstOrders.putIfAbsent(emit, order);
                if (!contents.add(removeDelay(emit))) {
                    repeatedEmits.add(removeDelay(emit));
                }
            }
        }

        /**
         * Returns whether the request stops before its first step. Where it only may, the claim decides, but not before
         * the pass that it names. A reported cause that holds only for one call of {@code run} claims no revocation.
         */
        boolean stopsRequest(RequestRun run, RepairClaim claim, RemovedRequests removed) {
            long requestId = run.request.id();
            EffectName name = causesByRequest.get(requestId);
            if (name == null || lacksEmit(name)) {
                return name != null
                        && (!movedEffects.contains(name) || claim.removedIds().contains(requestId));
            }
            RepairClaim.Stop stop = claim.stops().get(requestId);
            return claim.kind() != RepairClaim.Kind.REMOVE
                    && stop != null
                    && !RERUN_CAUSES.containsAll(stop.causes())
                    && mayRevoke(name, claim.application())
                    && (stop.causes().contains(StopCause.CAUSE_CHANGED)
                            || !Collections.disjoint(stop.causes(), run.listStopCauses()))
                    && claim.stops().entrySet().stream()
                            .allMatch(other ->
                                    other.getValue().pass() >= stop.pass() || removed.hasJoined(other.getKey()));
        }

        private boolean lacksEmit(EffectName name) {
            Source source = sources.get(name);
            return source == null || !firstOrders.containsKey(source.emit) || replacedEffectIds.contains(name.effectId);
        }

        private boolean mayRevoke(EffectName name, Application application) {
            Source source = sources.get(name);
            return source == null
                    || !firstOrders.containsKey(source.emit)
                    || repeatedEmits.contains(removeDelay(source.emit))
                    || replacedEffectIds.contains(name.effectId)
                    || (onceLostEffects.contains(name)
                            && application.hasCompensator(source.emit.key().service(), source.emit.type()));
        }

        private boolean hasTimelyEmit(Source source) {
            return firstOrders.containsKey(source.emit)
                    && !firstOrders.get(source.emit).isAfter(source.order);
        }

        /** Ends the repair of {@code epoch}, whose corrected history has these emits. */
        void commit(int epoch, Application application) {
            sources.forEach((name, source) -> {
                movedEffects.remove(name);
                if (!hasTimelyEmit(source)) {
                    onceLostEffects.add(name);
                    if (!lacksEmit(name)) {
                        movedEffects.add(name);
                    }
                }
                if (mayRevoke(name, application)) {
                    revocations.put(new Revocation(name, epoch), lacksEmit(name));
                }
            });
        }
    }

    /** Declares that commands name effects of {@code emitterId}, although none of them may have started. */
    void addEmitter(long emitterId) {
        consequenceIdsByEmitter.putIfAbsent(emitterId, new ArrayList<>());
    }

    /** Returns null if a consequence must be admitted in {@code epoch}, and else whether it must be refused. */
    @Nullable Boolean findRevocation(EffectName name, int epoch) {
        return revocations.get(new Revocation(name, epoch));
    }

    void addCause(long requestId, EffectName cause) {
        causesByRequest.put(requestId, cause);
        consequenceIdsByEmitter
                .computeIfAbsent(cause.requestId, _ -> new ArrayList<>())
                .add(requestId);
    }

    /** Ignores the effects of a request that has no consequence. */
    void addEffect(long effectId, RepairResult.Emit emit, Order order) {
        if (consequenceIdsByEmitter.containsKey(emit.requestId())) {
            sources.put(new EffectName(emit.requestId(), effectId), new Source(emit, order));
            if (!originalEmits.add(removeDelay(emit))) {
                repeatedEmits.add(removeDelay(emit));
            }
        }
    }

    /** A release has replaced the effect, which counts as compensated. So no pass has its emit. */
    void addReplacedEffect(long effectId) {
        replacedEffectIds.add(effectId);
    }

    Map<Long, EffectName> getCauses() {
        return causesByRequest;
    }

    List<Long> listConsequenceIds(long emitterId) {
        return consequenceIdsByEmitter.getOrDefault(emitterId, List.of());
    }

    private static RepairResult.Emit removeDelay(RepairResult.Emit emit) {
        return new RepairResult.Emit(emit.requestId(), emit.key(), emit.type(), emit.payload(), 0);
    }
}
