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
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Pairs the effects and emits of an activated repair, a page of keys at a time: a background thread plans it from the
 * store, and the owner thread records it. Until then the key's effects are held, and so are its calls if a reconciler
 * may have to run. After a crash the new feed has all items again, and the store says which are dealt with.
 *
 * <p>The keys for which calls wait go first, in the order of those calls.
 */
final class EffectPairer {
    private static final int MAX_PAGE_KEYS = 512;

    /** A held call waits for the page that is being planned, so a page ends with the key that reaches this count. */
    private static final int FULL_PAGE_DECISIONS = 256;

    /** Only keys for which a call waits are planned while this many decisions are not recorded. */
    private static final int MAX_QUEUED_DECISIONS = 1_024;

    /** A page ends with the decision that reaches this size. */
    private static final long FULL_PAGE_BYTES = 4 << 20;

    /** Not even a key for which a call waits is planned while this much is not recorded. */
    private static final long MAX_QUEUED_BYTES = 4 * FULL_PAGE_BYTES;

    private static final int MAX_RECORD_DECISIONS = 256;
    private static final long FULL_RECORD_BYTES = 256 << 10;
    private static final int MAX_DUE_RECONCILIATIONS = 256;
    private static final int MAX_URGENT_RECONCILIATIONS = 4 * MAX_DUE_RECONCILIATIONS;

    /** After this many decisions, a key for which a call waits lets the other such keys go first. */
    private static final int URGENT_TURN_DECISIONS = 4_096;

    private static final long FIRST_BACKGROUND_RANK = Long.MAX_VALUE / 2;
    private static final Comparator<ActiveKey> RANK_ORDER = Comparator.comparingLong(active -> active.rank);

    /** A key that has left the feed, and has decisions that are not recorded. */
    private static final class ActiveKey {
        final TakenKey taken;
        /** The planned decisions that are ready to be recorded, in their order. */
        final ArrayDeque<PairingDecision> decisions = new ArrayDeque<>(1);

        /** Unique. It must not change while the key is in a sorted set. */
        long rank;
        /** Present between two pages. The decisions from {@link #nextIndex} on are not queued. */
        @Nullable KeyPlan plan;

        int nextIndex;
        int decisionCount;
        /** Of those, the ones with a reconciler. Before the key is planned, it is 1 if there may be any. */
        int reconciliationCount;

        boolean isAwaited;

        ActiveKey(TakenKey taken, long rank) {
            this.taken = taken;
            this.rank = rank;
            reconciliationCount = taken.mayNeedReconciler() ? 1 : 0;
        }

        /** Returns whether a call waits or has waited for it. */
        boolean isUrgent() {
            return rank < FIRST_BACKGROUND_RANK;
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
    private final TreeSet<ActiveKey> unplannedKeys = new TreeSet<>(RANK_ORDER);
    /** The keys that have decisions to record. */
    private final TreeSet<ActiveKey> readyKeys = new TreeSet<>(RANK_ORDER);
    /** The decisions that wait for capacity in the resolver. */
    private final ArrayDeque<PairingDecision> provisionalDecisions = new ArrayDeque<>();

    /**
     * The provisional ones with a reconciler. They run no compensator, so they need no capacity, of which compensators
     * that wait for the release of a restored cluster can take all.
     */
    private final ArrayDeque<PairingDecision> provisionalReconciliations = new ArrayDeque<>();

    private long rankCount;
    private int awaitedKeyCount;
    /** Of the decisions that are planned and not recorded, without those in the resolver. */
    private int queuedCount;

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
        return awaitedKeyCount > 0;
    }

    boolean holdsEffects(String key) {
        return activeKeys.containsKey(key) || staged.containsKey(key);
    }

    /** Returns whether a reconciler may yet become due on {@code key}. If so, the key becomes urgent. */
    boolean holdsCalls(String key) {
        if (!staged.isEmpty() && staged.mayNeedReconciler(key)) {
            activateKey(staged.takeKey(key));
        }
        ActiveKey active = activeKeys.get(key);
        if (active == null || active.reconciliationCount == 0) {
            return false;
        }
        if (!active.isAwaited) {
            active.isAwaited = true;
            awaitedKeyCount++;
            makeLastUrgentKey(active);
            repair.startWorkIfReleased();
            planPage();
        }
        return true;
    }

    private void makeLastUrgentKey(ActiveKey active) {
        boolean isUnplanned = unplannedKeys.remove(active);
        boolean isReady = readyKeys.remove(active);
        active.rank = rankCount++;
        if (isUnplanned) {
            unplannedKeys.add(active);
        }
        if (isReady) {
            readyKeys.add(active);
        }
    }

    /** Works until the pacer, a background thread, the resolver or the reconcilers make it wait. */
    void resume() {
        if ((staged.isEmpty() && activeKeys.isEmpty()) || !session.isDispatching(context.getMonotonicMillis())) {
            return;
        }
        while (!provisionalReconciliations.isEmpty() && pacer.hasCapacity()) {
            resolveStatus(provisionalReconciliations.removeFirst());
        }
        while (!provisionalDecisions.isEmpty() && resolver.hasCapacity() && pacer.hasCapacity()) {
            resolveStatus(provisionalDecisions.removeFirst());
        }
        int dueCount = repair.host.getDueReconciliationCount();
        while (!readyKeys.isEmpty() && hasReconcilerCapacity(readyKeys.first()) && pacer.hasCapacity()) {
            if (!recordDecisions()) {
                break;
            }
            if (repair.host.getDueReconciliationCount() > dueCount) {
                pacer.endSlice(); // The reconcilers run right after this task, and the network must be served next.
            }
        }
        planPage();
    }

    /** A due reconciler keeps its payloads on the heap, so the larger they are, the fewer may be due. */
    private boolean hasReconcilerCapacity(ActiveKey active) {
        PairingDecision next = active.decisions.getFirst();
        int maxCount = active.isUrgent() ? MAX_URGENT_RECONCILIATIONS : MAX_DUE_RECONCILIATIONS;
        long byteLimitCount = next.pairing().isReconciliationDue() ? MAX_QUEUED_BYTES / next.estimateBytes() : maxCount;
        return repair.host.getDueReconciliationCount() < Math.clamp(byteLimitCount, 1, maxCount);
    }

    private void activateKey(TakenKey taken) {
        var active = new ActiveKey(taken, FIRST_BACKGROUND_RANK + rankCount++);
        activeKeys.put(taken.key(), active);
        unplannedKeys.add(active);
    }

    private void planPage() {
        if (!storeCaughtUp || planning || queuedBytes >= MAX_QUEUED_BYTES || resolver.isBlocked()) {
            return;
        }
        boolean hasBacklog = queuedCount >= MAX_QUEUED_DECISIONS || queuedBytes >= FULL_PAGE_BYTES;
        for (TakenKey next;
                !hasBacklog && unplannedKeys.size() < MAX_PAGE_KEYS && (next = staged.takeNextKey()) != null; ) {
            activateKey(next);
        }
        List<ActiveKey> page = new ArrayList<>();
        for (ActiveKey active : unplannedKeys) {
            if (page.size() == MAX_PAGE_KEYS || (hasBacklog && !active.isUrgent())) {
                break;
            }
            page.add(active);
        }
        if (page.isEmpty()) {
            return;
        }
        planning = true;
        PairingPlanner planner = repair.pairings.createPlanner(commit.epoch());
        session.submit(
                () -> planKeys(planner, page),
                plans -> {
                    planning = false;
                    for (int index = 0; index < plans.size(); index++) {
                        onPlanned(page.get(index), plans.get(index));
                    }
                    planPage();
                    pacer.resumeWork();
                },
                error -> {
                    planning = false;
                    session.onStoreError(error);
                });
    }

    /** Returns the next decisions of each key of a prefix of {@code page}. Runs on a background thread. */
    private static List<PlannedKey> planKeys(PairingPlanner planner, List<ActiveKey> page) {
        List<PlannedKey> plans = new ArrayList<>();
        long byteCount = 0;
        int decisionCount = 0;
        while (plans.size() < page.size() && byteCount < FULL_PAGE_BYTES && decisionCount < FULL_PAGE_DECISIONS) {
            ActiveKey active = page.get(plans.size());
            KeyPlan plan =
                    active.plan != null ? active.plan : planner.planKey(active.taken.key(), active.taken.items());
            plans.add(new PlannedKey(plan, plan.readPage(active.nextIndex, FULL_PAGE_BYTES)));
            for (PairingDecision decision : plans.getLast().page) {
                byteCount += decision.estimateBytes();
                decisionCount++;
            }
        }
        return plans;
    }

    private void onPlanned(ActiveKey active, PlannedKey planned) {
        KeyPlan plan = planned.plan;
        if (active.plan == null) {
            active.decisionCount = plan.getDecisionCount();
            active.reconciliationCount = plan.getReconciliationCount();
        }
        for (PairingDecision decision : planned.page) {
            countQueuedDecision(1, decision);
            if (!decision.isProvisional()) {
                active.decisions.add(decision);
            } else if (decision.pairing().isReconciliationDue()) {
                provisionalReconciliations.add(decision);
            } else {
                provisionalDecisions.add(decision);
            }
        }
        if (!active.decisions.isEmpty()) {
            readyKeys.add(active);
        }
        active.nextIndex += planned.page.size();
        active.plan = active.nextIndex < plan.getDecisionCount() ? plan : null;
        if (active.plan == null) {
            unplannedKeys.remove(active);
            plan.close();
        }
        releaseKey(active);
    }

    /** {@code change} is 1 for a decision that enters a queue, and -1 for one that leaves it. */
    private void countQueuedDecision(int change, PairingDecision decision) {
        queuedCount += change;
        queuedBytes += change * decision.estimateBytes();
    }

    private void resolveStatus(PairingDecision provisional) {
        countQueuedDecision(-1, provisional);
        EffectPairing pairing = provisional.pairing();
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
                    ActiveKey active = Objects.requireNonNull(activeKeys.get(pairing.key()));
                    active.decisions.add(new PairingDecision(pairing.withRemovalStatus(status), false));
                    countQueuedDecision(1, active.decisions.getLast());
                    readyKeys.add(active);
                });
    }

    /** Records the first decisions. Returns false if the shard has run out of ids. */
    private boolean recordDecisions() {
        List<PairingDecision> batch = new ArrayList<>();
        long byteCount = 0;
        for (ActiveKey active : readyKeys) {
            for (PairingDecision decision : active.decisions) {
                if (batch.size() == MAX_RECORD_DECISIONS || byteCount >= FULL_RECORD_BYTES) {
                    return recordBatch(batch);
                }
                batch.add(decision);
                byteCount += decision.estimateBytes();
            }
        }
        return recordBatch(batch);
    }

    private boolean recordBatch(List<PairingDecision> batch) {
        if (!repair.pairings.recordDecisions(commit, batch)) {
            return false;
        }
        for (PairingDecision decision : batch) {
            ActiveKey active =
                    Objects.requireNonNull(activeKeys.get(decision.pairing().key()));
            countQueuedDecision(-1, active.decisions.removeFirst());
            if (active.decisions.isEmpty()) {
                readyKeys.remove(active);
            }
            active.reconciliationCount -= decision.pairing().isReconciliationDue() ? 1 : 0;
            if (--active.decisionCount % URGENT_TURN_DECISIONS == 0 && active.isUrgent()) {
                makeLastUrgentKey(active);
            }
            releaseKey(active);
        }
        repair.addProgress();
        pacer.charge(2 * batch.size());
        return true;
    }

    private void releaseKey(ActiveKey active) {
        if (active.decisionCount == 0) {
            activeKeys.remove(active.taken.key());
        }
        if (active.reconciliationCount == 0 && active.isAwaited) {
            active.isAwaited = false;
            awaitedKeyCount--;
            repair.host.onKeyPaired(active.taken.key());
        }
    }
}
