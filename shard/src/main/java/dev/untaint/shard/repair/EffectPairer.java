package dev.untaint.shard.repair;

import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.repair.FeedItem.MemberEffect;
import dev.untaint.protocol.message.StreamMessage.Commit;
import dev.untaint.shard.effect.PairingDecision;
import dev.untaint.shard.effect.PairingPlanner;
import dev.untaint.shard.repair.StagedEmits.TakenKey;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Pairs the effects and emits of an activated repair, a page of keys at a time: a background thread plans it from the
 * store, and the owner thread records it. Until then the key's effects are held, and so are its calls if a reconciler
 * may have to run. After a crash the new feed has all items again, and the store says which are dealt with.
 */
final class EffectPairer {
    private static final int MAX_PAGE_KEYS = 512;

    /** A held call waits for the page that is being planned, so pages start at this size again after each. */
    private static final int MIN_PAGE_KEYS = 16;

    /** A page ends with the key that reaches this size. */
    private static final long FULL_PAGE_BYTES = 4 << 20;

    private static final int MAX_RECORD_DECISIONS = 256;
    private static final long FULL_RECORD_BYTES = 256 << 10;
    private static final int MAX_DUE_RECONCILIATIONS = 256;

    /** A key that has left the feed, and has decisions that are not recorded. */
    private static final class ActiveKey {
        int decisionCount;

        /** Of those, the ones with a reconciler. Before the key is planned, it is 1 if there may be any. */
        int reconciliationCount;
    }

    private final RepairFollower repair;
    private final SessionScope session;
    private final ShardContext context;
    private final Commit commit;
    private final StagedEmits staged;
    private final EffectResolver resolver;
    private final RepairPacer pacer;
    private final Map<String, ActiveKey> activeKeys = new HashMap<>();
    private final ArrayDeque<TakenKey> unplannedKeys = new ArrayDeque<>();
    private final ArrayDeque<PairingDecision> decisions = new ArrayDeque<>();

    /** Those that wait for capacity in the resolver. */
    private final ArrayDeque<PairingDecision> provisionalDecisions = new ArrayDeque<>();

    /**
     * The provisional ones with a reconciler. They run no compensator, so they need no capacity, of which compensators
     * that wait for the release of a restored cluster can take all.
     */
    private final ArrayDeque<PairingDecision> provisionalReconciliations = new ArrayDeque<>();

    /** The keys for which a call waits. */
    private final LinkedHashSet<String> awaitedKeys = new LinkedHashSet<>();

    private int maxPageKeys = MIN_PAGE_KEYS;
    private boolean storeCaughtUp;
    private boolean planning;

    EffectPairer(RepairFollower repair, Commit commit, StagedEmits staged, EffectResolver resolver, RepairPacer pacer) {
        this.repair = repair;
        session = repair.session;
        context = repair.context;
        this.commit = commit;
        this.staged = staged;
        this.resolver = resolver;
        this.pacer = pacer;
    }

    void start() {
        if (!staged.isEmpty() || !activeKeys.isEmpty()) {
            repair.pairings.awaitStore(() -> {
                storeCaughtUp = true;
                pacer.resumeWork();
            });
        }
    }

    boolean isDone() {
        return staged.isEmpty() && activeKeys.isEmpty() && repair.host.getDueReconciliationCount() == 0;
    }

    boolean hasAwaitedKeys() {
        return !awaitedKeys.isEmpty();
    }

    boolean holdsEffects(String key) {
        return activeKeys.containsKey(key) || staged.containsKey(key);
    }

    /** Returns whether a reconciler may yet become due on {@code key}. If so, the key is paired next. */
    boolean holdsCalls(String key) {
        if (!staged.isEmpty() && staged.mayNeedReconciler(key)) {
            unplannedKeys.addFirst(activateKey(staged.takeKey(key)));
        }
        ActiveKey active = activeKeys.get(key);
        boolean isHeld = active != null && active.reconciliationCount > 0;
        if (isHeld && awaitedKeys.add(key)) {
            maxPageKeys = MIN_PAGE_KEYS;
            moveAwaitedKeysForward();
            repair.startWorkIfReleased();
            planPage();
        }
        return isHeld;
    }

    /** Keeps the order of each key's decisions. */
    private void moveAwaitedKeysForward() {
        moveForward(unplannedKeys, TakenKey::key);
        moveForward(decisions, decision -> decision.pairing().key());
        moveForward(provisionalReconciliations, decision -> decision.pairing().key());
    }

    private <T> void moveForward(ArrayDeque<T> queue, Function<T, String> getKey) {
        Predicate<T> isAwaited = element -> awaitedKeys.contains(getKey.apply(element));
        List<T> awaited = queue.stream().filter(isAwaited).toList();
        queue.removeIf(isAwaited);
        awaited.reversed().forEach(queue::addFirst);
    }

    /** Works until the pacer, a background thread, the resolver or the reconcilers make it wait. */
    void resume() {
        if ((staged.isEmpty() && activeKeys.isEmpty()) || !session.isDispatching(context.getMonotonicMillis())) {
            return;
        }
        while (!provisionalReconciliations.isEmpty() && pacer.hasCapacity()) {
            resolveStatus(provisionalReconciliations.removeFirst().pairing());
        }
        while (!provisionalDecisions.isEmpty() && resolver.hasCapacity() && pacer.hasCapacity()) {
            resolveStatus(provisionalDecisions.removeFirst().pairing());
        }
        while (!decisions.isEmpty()
                && (repair.host.getDueReconciliationCount() < MAX_DUE_RECONCILIATIONS
                        || awaitedKeys.contains(decisions.getFirst().pairing().key()))
                && pacer.hasCapacity()) {
            if (!recordDecisions()) {
                break;
            }
        }
        planPage();
    }

    private TakenKey activateKey(TakenKey taken) {
        var active = new ActiveKey();
        active.reconciliationCount = taken.mayNeedReconciler() ? 1 : 0;
        activeKeys.put(taken.key(), active);
        return taken;
    }

    private boolean hasUrgentKey() {
        return !unplannedKeys.isEmpty()
                && awaitedKeys.contains(unplannedKeys.getFirst().key());
    }

    private void planPage() {
        boolean hasBacklog = decisions.size() + provisionalDecisions.size() + provisionalReconciliations.size()
                >= MAX_RECORD_DECISIONS;
        if (!storeCaughtUp || planning || resolver.isBlocked() || (hasBacklog && !hasUrgentKey())) {
            return;
        }
        List<TakenKey> page = new ArrayList<>();
        while (page.size() < maxPageKeys
                && !unplannedKeys.isEmpty()
                && (!hasBacklog || awaitedKeys.contains(unplannedKeys.getFirst().key()))) {
            page.add(unplannedKeys.removeFirst());
        }
        for (TakenKey next; !hasBacklog && page.size() < maxPageKeys && (next = staged.takeNextKey()) != null; ) {
            page.add(activateKey(next));
        }
        if (page.isEmpty()) {
            return;
        }
        maxPageKeys = Math.min(MAX_PAGE_KEYS, 2 * maxPageKeys);
        planning = true;
        PairingPlanner planner = repair.pairings.createPlanner(commit.epoch());
        session.submit(
                () -> planKeys(planner, page),
                plans -> {
                    onPlanned(page, plans);
                    pacer.resumeWork();
                },
                error -> {
                    onPlanned(page, List.of());
                    session.onStoreError(error);
                });
    }

    /** Returns the decisions of each key of a prefix of {@code page}. Runs on a background thread. */
    private static List<List<PairingDecision>> planKeys(PairingPlanner planner, List<TakenKey> page) {
        List<List<PairingDecision>> plans = new ArrayList<>();
        for (long byteCount = 0; plans.size() < page.size() && byteCount < FULL_PAGE_BYTES; ) {
            TakenKey taken = page.get(plans.size());
            plans.add(planner.planKey(taken.key(), taken.items().get()));
            byteCount += plans.getLast().stream()
                    .mapToLong(PairingDecision::estimateBytes)
                    .sum();
        }
        return plans;
    }

    private void onPlanned(List<TakenKey> page, List<List<PairingDecision>> plans) {
        planning = false;
        unplannedKeys.addAll(page.subList(plans.size(), page.size()));
        for (int index = 0; index < plans.size(); index++) {
            String key = page.get(index).key();
            ActiveKey active = Objects.requireNonNull(activeKeys.get(key));
            active.reconciliationCount = 0;
            for (PairingDecision decision : plans.get(index)) {
                active.decisionCount++;
                active.reconciliationCount += decision.pairing().isReconciliationDue() ? 1 : 0;
                if (decision.isProvisional()) {
                    (decision.pairing().isReconciliationDue() ? provisionalReconciliations : provisionalDecisions)
                            .add(decision);
                } else {
                    decisions.add(decision);
                }
            }
            releaseKey(key, active);
        }
        if (!awaitedKeys.isEmpty()) {
            moveAwaitedKeysForward();
        }
    }

    private void resolveStatus(EffectPairing pairing) {
        EffectPairing.Effect effect = Objects.requireNonNull(pairing.effect());
        resolver.startResolution(
                new MemberEffect(
                        effect.id(),
                        effect.requestId(),
                        pairing.type(),
                        effect.payload(),
                        pairing.key(),
                        pairing.kind().delayMillis()),
                true,
                pairing.emit() != null,
                status -> decisions.add(new PairingDecision(pairing.withRemovalStatus(status), false)));
    }

    /** Records the first decisions. Returns false if the shard has run out of ids. */
    private boolean recordDecisions() {
        List<PairingDecision> batch = new ArrayList<>();
        long byteCount = 0;
        while (!decisions.isEmpty() && batch.size() < MAX_RECORD_DECISIONS && byteCount < FULL_RECORD_BYTES) {
            batch.add(decisions.removeFirst());
            byteCount += batch.getLast().estimateBytes();
        }
        if (!repair.pairings.recordDecisions(commit, batch)) {
            batch.reversed().forEach(decisions::addFirst);
            return false;
        }
        for (PairingDecision decision : batch) {
            ActiveKey active =
                    Objects.requireNonNull(activeKeys.get(decision.pairing().key()));
            active.decisionCount--;
            active.reconciliationCount -= decision.pairing().isReconciliationDue() ? 1 : 0;
            releaseKey(decision.pairing().key(), active);
        }
        repair.addProgress();
        pacer.charge(2 * batch.size());
        return true;
    }

    private void releaseKey(String key, ActiveKey active) {
        if (active.decisionCount == 0) {
            activeKeys.remove(key);
        }
        if (active.reconciliationCount == 0 && awaitedKeys.remove(key)) {
            session.execute(repair.host::retryParkedCalls);
        }
    }
}
