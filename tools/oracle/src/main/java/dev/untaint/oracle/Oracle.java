package dev.untaint.oracle;

import java.io.InputStream;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Verifies repairs against a history. It takes the reported closures as claims and recomputes everything else.
 *
 * <pre>{@code
 * Oracle oracle = new Oracle(repairs, evaluator);
 * oracle.readHistory(export);               // or readHistoryPage, or addStep and addActivation
 * Verification verification = oracle.replay();
 * verification.checkAcknowledgement(...);   // then checkChange and checkFinalValues
 * Verdict verdict = verification.finish();
 * }</pre>
 *
 * <p>Several threads may add history at once, provided that each shard's records arrive in position order. All of them
 * must have finished before {@link #replay}.
 */
public final class Oracle {
    private final Violations violations = new Violations();
    private final Map<ShardId, ShardRecords> shards = new ConcurrentHashMap<>();
    private final KeyDirectory keys;
    private final Members members;
    private final RequestTable requests;
    private final OperationEvaluator evaluator;
    private final boolean isSlice;
    private final long minAcknowledgedId;

    /** Element i of {@code repairs} is the repair that committed with epoch i + 1. */
    public Oracle(List<Repair> repairs, OperationEvaluator evaluator) {
        this(repairs, evaluator, (_, _) -> {});
    }

    /** {@code keyListener} gets each key once, on the thread that adds its first step. */
    public Oracle(List<Repair> repairs, OperationEvaluator evaluator, BiConsumer<ShardId, String> keyListener) {
        this(repairs, evaluator, keyListener, false, Long.MIN_VALUE);
    }

    private Oracle(
            List<Repair> repairs,
            OperationEvaluator evaluator,
            BiConsumer<ShardId, String> keyListener,
            boolean isSlice,
            long minAcknowledgedId) {
        this.isSlice = isSlice;
        this.minAcknowledgedId = minAcknowledgedId;
        this.keys = new KeyDirectory(keyListener);
        this.members = new Members(List.copyOf(repairs), violations);
        this.requests = new RequestTable(members);
        this.evaluator = evaluator;
    }

    /**
     * Returns an oracle for all steps of some keys, and all activations of their shards. Its verification ends with
     * {@link Verification#finishSlice}.
     *
     * @param minAcknowledgedId no acknowledgement of a smaller id will be checked, so only members keep such an id
     */
    public static Oracle createForSlice(
            List<Repair> repairs,
            OperationEvaluator evaluator,
            BiConsumer<ShardId, String> keyListener,
            long minAcknowledgedId) {
        return new Oracle(repairs, evaluator, keyListener, true, minAcknowledgedId);
    }

    /**
     * Adds the JSON Lines of one {@code GET /v1/history} response, and closes {@code export}.
     *
     * @throws tools.jackson.core.JacksonException if the input is unreadable, is not JSON or lacks a member
     * @throws IllegalArgumentException if a line has an unknown type or op, or a malformed request id
     */
    public void readHistory(InputStream export) {
        HistoryParser.parse(export, this);
    }

    /**
     * Adds one decompressed response of {@code GET /v1/history/page}, and passes each step to {@code listener} too,
     * on several threads. A group's pages must come in order, and need trace ids if a selector has any.
     *
     * @throws RuntimeException if the page is malformed
     */
    public void readHistoryPage(byte[] page, Consumer<Step> listener) {
        HistoryPageParser.parse(page, this, listener);
    }

    public void addStep(Step step) {
        int member = members.checkStep(step);
        long survivorId = step.requestId() < minAcknowledgedId ? RequestIds.NONE : step.requestId();
        int request = member != Members.NONE ? member : requests.registerSurvivor(survivorId);
        ShardRecords shard = getShard(step.shard());
        synchronized (shard) {
            if (!checkPosition(shard, step.position())) {
                return;
            }
            KeyDirectory.Location location = keys.register(shard, step.key());
            ShardId owner = location.shard();
            if (!owner.equals(step.shard())) {
                violations.add(Check.HISTORY, "key '" + step.key() + "' is on " + owner + " and " + step.shard());
                return;
            }
            shard.addStep(step, location.key(), request);
            int removalEpoch = members.getRemovalEpoch(member);
            if (shard.getEpoch() >= removalEpoch) {
                String description = shard.describeStep(step.requestId(), step.position());
                violations.add(Check.LATE_STEP, description + " follows the activation of repair " + removalEpoch);
            }
        }
    }

    public void addActivation(ShardId shardId, long position, int epoch) {
        ShardRecords shard = getShard(shardId);
        synchronized (shard) {
            if (!checkPosition(shard, position)) {
                return;
            }
            if (epoch == shard.getEpoch() + 1 && epoch <= members.getRepairCount()) {
                shard.activationPositions.add(position);
            } else {
                violations.add(
                        Check.ACTIVATION,
                        shardId + " activates epoch " + epoch + " in epoch " + shard.getEpoch() + " at position "
                                + position + ", and the repair count is " + members.getRepairCount());
            }
        }
    }

    /** Checks the history and the closures. Call it once. */
    public Verification replay() {
        if (!isSlice) {
            members.checkMarkedFlags();
        }
        List<ShardRecords> histories = shards.values().stream()
                .sorted(Comparator.comparing(shard -> shard.id.toString()))
                .toList();
        for (ShardRecords shard : histories) {
            if (shard.getEpoch() < members.getRepairCount()) {
                violations.add(Check.ACTIVATION, shard.id + " does not activate epoch " + (shard.getEpoch() + 1));
            }
        }
        var verification =
                new Verification(histories, keys, members, requests, evaluator, violations, minAcknowledgedId);
        verification.checkRepairs(!isSlice);
        return verification;
    }

    private ShardRecords getShard(ShardId id) {
        ShardRecords shard = shards.get(id);
        return shard != null ? shard : shards.computeIfAbsent(id, ShardRecords::new);
    }

    private boolean checkPosition(ShardRecords shard, long position) {
        boolean isInOrder = shard.advanceTo(position);
        if (!isInOrder) {
            violations.add(Check.HISTORY, "position " + position + " of " + shard.id + " does not increase");
        }
        return isInOrder;
    }
}
