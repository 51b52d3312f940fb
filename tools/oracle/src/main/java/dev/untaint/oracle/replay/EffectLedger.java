package dev.untaint.oracle.replay;

import dev.untaint.oracle.Value;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All effects, with what each repair has paired them with, and what the outside world may get of them. */
final class EffectLedger {
    private record Group(Key key, String type, long delayMillis) {
        Group(RepairResult.Emit emit) {
            this(emit.key(), emit.type(), emit.delayMillis());
        }
    }

    private static final class Effect {
        final long id;
        long requestId;
        final Value.Bytes payload;

        RepairResult.@Nullable Emit pairedEmit;
        boolean isAttempted;
        boolean isCancelled;

        /** A release has replaced it, or a sign-off says that it was not executed. No emit pairs with it. */
        boolean isWithdrawn;

        Effect(long id, RepairResult.Emit emit) {
            this.id = id;
            requestId = emit.requestId();
            payload = emit.payload();
        }
    }

    /** The properties that an effect and an emit must share, from a request id and a payload, in order of priority. */
    private static final List<BiFunction<Long, Value, Object>> CRITERIA =
            List.of(List::of, (_, payload) -> payload, (requestId, _) -> requestId);

    private final Long2ObjectMap<Effect> effectsById = new Long2ObjectOpenHashMap<>();
    private final Map<Group, List<Effect>> groups = new HashMap<>();
    private final Set<Group> groupsWithLatePairs = new HashSet<>();
    private final Set<Group> groupsWithReleases = new HashSet<>();
    private final Map<Group, List<RepairResult.Emit>> heldByGroup = new HashMap<>();

    /** An emit with a known {@code id} belongs to the new run of an aborted request, and takes over that effect. */
    void addEffect(long id, RepairResult.Emit emit) {
        Group group = new Group(emit);
        if (effectsById.containsKey(id)) {
            groupsWithLatePairs.add(group);
            // The new run may have computed another delay.
            groups.values().forEach(effects -> effects.removeIf(effect -> effect.id == id));
            getEffects(emit).add(effectsById.get(id));
        } else if (heldByGroup.containsKey(group)) {
            heldByGroup.get(group).remove(emit);
        }
        Effect effect = effectsById.computeIfAbsent(id, _ -> {
            getEffects(emit).add(new Effect(id, emit));
            return getEffects(emit).getLast();
        });
        effect.requestId = emit.requestId();
        if (effect.pairedEmit != null) {
            heldByGroup.computeIfAbsent(group, _ -> new ArrayList<>()).add(effect.pairedEmit);
        }
        effect.pairedEmit = emit;
    }

    boolean isHeld(RepairResult.Emit emit) {
        return heldByGroup.getOrDefault(new Group(emit), List.of()).contains(emit);
    }

    /**
     * Takes {@code emit} from the changed effect {@code effectId}, and holds it. Returns false if it has no such emit.
     */
    boolean holdChangedEmit(long effectId, RepairResult.Emit emit) {
        Effect effect = effectsById.get(effectId);
        if (effect == null || !emit.equals(effect.pairedEmit) || effect.payload.equals(emit.payload())) {
            return false;
        }
        withdrawEffect(effectId);
        return true;
    }

    /** Takes the effect out of all later pairings, and holds its emit. */
    void withdrawEffect(long effectId) {
        Effect effect = Objects.requireNonNull(effectsById.get(effectId));
        RepairResult.Emit emit = effect.pairedEmit;
        effect.isWithdrawn = true;
        effect.pairedEmit = null;
        if (emit != null) {
            groupsWithReleases.add(new Group(emit));
            heldByGroup.computeIfAbsent(new Group(emit), _ -> new ArrayList<>()).add(emit);
        }
    }

    /** Holds the emit of an effect that was never attempted, and frees its id. */
    void removeEffect(long effectId) {
        withdrawEffect(effectId);
        effectsById.remove(effectId);
    }

    boolean isWithdrawn(long effectId) {
        Effect effect = effectsById.get(effectId);
        return effect != null && effect.isWithdrawn;
    }

    EffectPairing pairEffects(List<RepairResult.Emit> emits, EffectFacts facts, Application application) {
        Map<Group, List<RepairResult.Emit>> emitsByGroup = new HashMap<>();
        for (RepairResult.Emit emit : emits) {
            getEffects(emit);
            emitsByGroup
                    .computeIfAbsent(new Group(emit), _ -> new ArrayList<>())
                    .add(emit);
        }
        EffectPairing result = new EffectPairing(
                new TreeMap<>(), new ArrayList<>(), new ArrayList<>(), new HashSet<>(), new HashSet<>());
        groups.forEach((group, effects) -> {
            effects.removeIf(effect -> effect.isCancelled
                    || effect.isWithdrawn
                    || facts.isCompensated().test(effect.id));
            effects.forEach(effect -> effect.isAttempted = facts.isAttempted().test(effect.id));
            List<RepairResult.Emit> unpaired = emitsByGroup.getOrDefault(group, new ArrayList<>());
            boolean keepsPairs = mayKeepPairs(group, effects, unpaired)
                    && !facts.isKeyReported().test(group.key);
            if (!keepsPairs) {
                groupsWithLatePairs.remove(group);
                groupsWithReleases.remove(group);
            }
            Map<Effect, RepairResult.Emit> partners = keepsPairs ? Map.of() : pairGroup(effects, unpaired, facts);
            heldByGroup.compute(group, (_, held) -> keepsPairs ? held : unpaired.isEmpty() ? null : unpaired);
            result.held().addAll(heldByGroup.getOrDefault(group, List.of()));
            boolean hasReconciler = application.hasReconciler(group.key.service(), group.type);
            boolean losesEmit = !keepsPairs
                    && effects.stream()
                            .anyMatch(effect -> effect.isAttempted
                                    && effect.pairedEmit != null
                                    && !partners.containsKey(effect)
                                    && !facts.isAbandoned().test(effect.id));
            effects.forEach(effect -> resolveEffect(
                    effect, keepsPairs ? effect.pairedEmit : partners.get(effect), hasReconciler, result));
            addTypes(group, effects, losesEmit && application.hasCompensator(group.key.service(), group.type), result);
        });
        return result;
    }

    private void addTypes(Group group, List<Effect> effects, boolean compensates, EffectPairing result) {
        var type = new EffectPairing.Type(group.key.service(), group.type);
        List<EffectPairing.Status> statuses =
                effects.stream().map(effect -> result.getStatus(effect.id)).toList();
        if (heldByGroup.containsKey(group) || statuses.contains(EffectPairing.Status.CHANGED)) {
            result.unexecutedTypes().add(type);
        }
        if (compensates) {
            result.compensatedTypes().add(type);
        }
    }

    /** Returns why the outside world must not get {@code payload} under {@code effectId}, or null. */
    @Nullable String findExecutionError(long effectId, Value payload) {
        Effect effect = effectsById.get(effectId);
        if (effect == null) {
            return "no original emitted it, and no operator released it";
        }
        return effect.isCancelled
                ? "a repair cancelled it"
                : effect.payload.equals(payload) ? null : "its payload is " + effect.payload;
    }

    /**
     * Returns whether a new run or a release has made a pair since the group was last paired, and {@code emits} are
     * those that were paired or held before this repair. After a new run only their payloads count.
     */
    private boolean mayKeepPairs(Group group, List<Effect> effects, List<RepairResult.Emit> emits) {
        if (!groupsWithLatePairs.contains(group) && !groupsWithReleases.contains(group)) {
            return false;
        }
        Function<RepairResult.Emit, Object> identify =
                groupsWithLatePairs.contains(group) ? RepairResult.Emit::payload : emit -> emit;
        Stream<RepairResult.Emit> earlier = Stream.concat(
                effects.stream().flatMap(effect -> Stream.ofNullable(effect.pairedEmit)),
                heldByGroup.getOrDefault(group, List.of()).stream());
        return earlier.collect(Collectors.groupingBy(identify, Collectors.counting()))
                .equals(emits.stream().collect(Collectors.groupingBy(identify, Collectors.counting())));
    }

    private List<Effect> getEffects(RepairResult.Emit emit) {
        return groups.computeIfAbsent(new Group(emit), _ -> new ArrayList<>());
    }

    /** Removes the paired ones from {@code emits}, and returns them by effect. */
    private static Map<Effect, RepairResult.Emit> pairGroup(
            List<Effect> effects, List<RepairResult.Emit> emits, EffectFacts facts) {
        List<Effect> ordered = effects.stream()
                .sorted(Comparator.comparing((Effect effect) -> !effect.isAttempted)
                        .thenComparingLong(effect -> effect.id))
                .toList();
        Map<Effect, RepairResult.Emit> partners = new HashMap<>();
        for (Effect effect : ordered) {
            RepairResult.Emit emit = effect.pairedEmit;
            if (emit != null && facts.isPairingExpired().test(effect.id) && emits.remove(emit)) {
                partners.put(effect, emit);
            }
        }
        for (int rank = 0; rank < CRITERIA.size(); rank++) {
            BiFunction<Long, Value, Object> criterion = CRITERIA.get(rank);
            Map<Object, Deque<Effect>> queues = new HashMap<>();
            for (Effect effect : ordered) {
                if (!partners.containsKey(effect) && (effect.isAttempted || rank == 0)) {
                    queues.computeIfAbsent(criterion.apply(effect.requestId, effect.payload), _ -> new ArrayDeque<>(1))
                            .add(effect);
                }
            }
            emits.removeIf(emit -> {
                Deque<Effect> queue = queues.get(criterion.apply(emit.requestId(), emit.payload()));
                return queue != null && !queue.isEmpty() && partners.put(queue.remove(), emit) == null;
            });
        }
        return partners;
    }

    private static void resolveEffect(
            Effect effect, RepairResult.@Nullable Emit emit, boolean hasReconciler, EffectPairing result) {
        Value.Bytes before = effect.pairedEmit == null ? null : effect.pairedEmit.payload();
        Value.Bytes payload = emit == null ? null : emit.payload();
        if (hasReconciler && effect.isAttempted && !Objects.equals(before, payload)) {
            result.reconciliations().add(new EffectPairing.Reconciliation(effect.id, before, payload));
        }
        effect.pairedEmit = emit;
        if (effect.payload.equals(payload)) {
            return;
        }
        EffectPairing.Status status;
        if (effect.isAttempted) {
            status = payload == null ? EffectPairing.Status.UNPAIRED : EffectPairing.Status.CHANGED;
        } else {
            status = EffectPairing.Status.CANCELLED;
            effect.isCancelled = true;
        }
        result.pairs().put(effect.id, new EffectPairing.Pair(status, payload));
    }
}
