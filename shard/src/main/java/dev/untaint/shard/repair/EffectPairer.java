package dev.untaint.shard.repair;

import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.repair.FeedItem.MemberEffect;
import dev.untaint.protocol.message.StreamMessage.Commit;
import dev.untaint.shard.effect.KeyPlan;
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
import org.jspecify.annotations.Nullable;

/**
 * Pairs the effects and emits of an activated repair, a page of keys at a time: a background thread plans it from the
 * store, and the owner thread records it. Until then the key's effects are held, and so are its calls if a reconciler
 * may have to run. After a crash the new feed has all items again, and the store says which are dealt with.
 */
final class EffectPairer {
    private static final int MAX_PAGE_KEYS = 512;

    /** A held call waits for the page that is being planned, so pages start at this size again after each. */
    private static final int MIN_PAGE_KEYS = 16;

    /** A page ends with the decision that reaches this size. */
    private static final long FULL_PAGE_BYTES = 4 << 20;

    /** Not even a key for which a call waits is planned while this much is not recorded. */
    private static final long MAX_QUEUED_BYTES = 4 * FULL_PAGE_BYTES;

    private static final int MAX_RECORD_DECISIONS = 256;
    private static final long FULL_RECORD_BYTES = 256 << 10;
    private static final int MAX_DUE_RECONCILIATIONS = 256;
    private static final int MAX_URGENT_RECONCILIATIONS = 4 * MAX_DUE_RECONCILIATIONS;

    /** A key that has left the feed, and has decisions that are not recorded. */
    private static final class ActiveKey {
        int decisionCount;

        /** Of those, the ones with a reconciler. Before the key is planned, it is 1 if there may be any. */
        int reconciliationCount;
    }

    /**
     * A key whose decisions from {@code nextIndex} on are not queued. Its {@code plan} is present once it has a page.
     */
    private record PendingKey(TakenKey taken, @Nullable KeyPlan plan, int nextIndex) {
        PendingKey(TakenKey taken) {
            this(taken, null, 0);
        }

        String key() {
            return taken.key();
        }
    }

    private record PlannedKey(KeyPlan plan, List<PairingDecision> page) {}

    private final RepairFollower repair;
    private final SessionScope session;
    private final ShardContext context;
    private final Commit commit;
    private final StagedEmits staged;
    private final EffectResolver resolver;
    private final RepairPacer pacer;
    private final Map<String, ActiveKey> activeKeys = new HashMap<>();
    private final ArrayDeque<PendingKey> unplannedKeys = new ArrayDeque<>();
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

    /** Of the three queues of decisions. */
    private long queuedBytes;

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
        moveForward(unplannedKeys, PendingKey::key);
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
            queuedBytes -= provisionalReconciliations.getFirst().estimateBytes();
            resolveStatus(provisionalReconciliations.removeFirst().pairing());
        }
        while (!provisionalDecisions.isEmpty() && resolver.hasCapacity() && pacer.hasCapacity()) {
            queuedBytes -= provisionalDecisions.getFirst().estimateBytes();
            resolveStatus(provisionalDecisions.removeFirst().pairing());
        }
        while (!decisions.isEmpty() && hasReconcilerCapacity(decisions.getFirst()) && pacer.hasCapacity()) {
            if (!recordDecisions()) {
                break;
            }
        }
        planPage();
    }

    /** A due reconciler keeps its payloads on the heap, so the larger they are, the fewer may be due. */
    private boolean hasReconcilerCapacity(PairingDecision next) {
        int maxCount =
                awaitedKeys.contains(next.pairing().key()) ? MAX_URGENT_RECONCILIATIONS : MAX_DUE_RECONCILIATIONS;
        long byteLimitCount = next.pairing().isReconciliationDue() ? MAX_QUEUED_BYTES / next.estimateBytes() : maxCount;
        return repair.host.getDueReconciliationCount() < Math.clamp(byteLimitCount, 1, maxCount);
    }

    private PendingKey activateKey(TakenKey taken) {
        var active = new ActiveKey();
        active.reconciliationCount = taken.mayNeedReconciler() ? 1 : 0;
        activeKeys.put(taken.key(), active);
        return new PendingKey(taken);
    }

    private boolean hasUrgentKey() {
        return !unplannedKeys.isEmpty()
                && awaitedKeys.contains(unplannedKeys.getFirst().key());
    }

    private void planPage() {
        boolean hasBacklog = decisions.size() + provisionalDecisions.size() + provisionalReconciliations.size()
                        >= MAX_RECORD_DECISIONS
                || queuedBytes >= FULL_PAGE_BYTES;
        if (!storeCaughtUp
                || planning
                || queuedBytes >= MAX_QUEUED_BYTES
                || resolver.isBlocked()
                || (hasBacklog && !hasUrgentKey())) {
            return;
        }
        List<PendingKey> page = new ArrayList<>();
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

    /** Returns the next decisions of each key of a prefix of {@code page}. Runs on a background thread. */
    private static List<PlannedKey> planKeys(PairingPlanner planner, List<PendingKey> page) {
        List<PlannedKey> plans = new ArrayList<>();
        for (long byteCount = 0; plans.size() < page.size() && byteCount < FULL_PAGE_BYTES; ) {
            PendingKey pending = page.get(plans.size());
            KeyPlan plan = pending.plan != null ? pending.plan : planner.planKey(pending.key(), pending.taken.items());
            plans.add(new PlannedKey(plan, plan.readPage(pending.nextIndex, FULL_PAGE_BYTES)));
            byteCount += plans.getLast().page.stream()
                    .mapToLong(PairingDecision::estimateBytes)
                    .sum();
        }
        return plans;
    }

    private void onPlanned(List<PendingKey> page, List<PlannedKey> plans) {
        planning = false;
        unplannedKeys.addAll(page.subList(plans.size(), page.size()));
        for (int index = 0; index < plans.size(); index++) {
            PendingKey pending = page.get(index);
            KeyPlan plan = plans.get(index).plan;
            ActiveKey active = Objects.requireNonNull(activeKeys.get(pending.key()));
            if (pending.plan == null) {
                active.decisionCount = plan.getDecisionCount();
                active.reconciliationCount = plan.getReconciliationCount();
            }
            for (PairingDecision decision : plans.get(index).page) {
                queuedBytes += decision.estimateBytes();
                if (decision.isProvisional() && decision.pairing().isReconciliationDue()) {
                    provisionalReconciliations.add(decision);
                } else {
                    (decision.isProvisional() ? provisionalDecisions : decisions).add(decision);
                }
            }
            int nextIndex = pending.nextIndex + plans.get(index).page.size();
            if (nextIndex < plan.getDecisionCount()) {
                unplannedKeys.addFirst(new PendingKey(pending.taken, plan, nextIndex));
            } else {
                plan.close();
            }
            releaseKey(pending.key(), active);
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
                status -> {
                    decisions.add(new PairingDecision(pairing.withRemovalStatus(status), false));
                    queuedBytes += decisions.getLast().estimateBytes();
                });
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
        queuedBytes -= byteCount;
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
