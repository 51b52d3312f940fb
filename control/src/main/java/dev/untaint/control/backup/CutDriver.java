package dev.untaint.control.backup;

import dev.untaint.control.lineage.LogIds;
import dev.untaint.model.id.Stamp;
import dev.untaint.protocol.environment.Leases;
import dev.untaint.protocol.environment.LogNodeContext;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.ControlMessage.CutPhase;
import dev.untaint.protocol.message.ControlMessage.CutReply;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Takes one {@link Cut} at a time, on the coordinator's owner thread. A failure leaves nothing to clean up, since each
 * {@link CutParticipant} ends its hold after a timeout.
 *
 * <pre>
 * PROBE     every log commits a command, so a log that is down or stalled makes no other one wait
 * HOLD      every leader stops proposing, and reports its last index; the cut's instant is the last reply's arrival
 * RELEASE   every leader resumes, and proves that its log had not grown
 * </pre>
 */
public final class CutDriver {
    private static final long COMMIT_TIMEOUT_MILLIS = 1_500;
    private static final long MIN_HOLD_TIMEOUT_MILLIS = 100;
    /** Leaves each shard time to renew its lease. */
    private static final long MAX_HOLD_TIMEOUT_MILLIS = Leases.DURATION_MILLIS / 2;
    /** A hold waits for the entry in flight and the next one. */
    private static final int HOLD_COMMIT_COUNT = 3;

    /** The outcome of an attempt. */
    public sealed interface Result {
        record Taken(Cut cut) implements Result {}

        record Failed(String reason) implements Result {}
    }

    private final class Attempt {
        final Stamp id;
        final Consumer<Result> callback;
        final int groupCount = requiredGroupCount.getAsInt();
        final long startMillis = node.getMonotonicMillis();
        final Map<Integer, Integer> leaderNodeIds = new TreeMap<>();
        final Map<Integer, Cut.LogEnd> ends = new TreeMap<>();
        final Set<Integer> awaitedLogIds = new TreeSet<>();
        CutPhase phase = CutPhase.PROBE;
        long timeMillis;

        Attempt(Stamp id, Consumer<Result> callback) {
            this.id = id;
            this.callback = callback;
        }
    }

    private final LogNodeContext node;
    private final IntSupplier requiredGroupCount;
    private Stamp lastCutId;
    private @Nullable Attempt attempt;

    /**
     * @param term exceeds that of every earlier coordinator
     * @param requiredGroupCount the number of log groups on which the metadata group's current state may depend
     */
    public CutDriver(LogNodeContext node, long term, IntSupplier requiredGroupCount) {
        this.node = node;
        this.requiredGroupCount = requiredGroupCount;
        lastCutId = new Stamp(term, 0);
    }

    /** Calls back once. A cut has every entry that was committed before this call. */
    public void takeCut(Consumer<Result> callback) {
        if (attempt != null) {
            callback.accept(new Result.Failed("another cut is in progress"));
            return;
        }
        lastCutId = lastCutId.next();
        attempt = new Attempt(lastCutId, callback);
        startPhase(attempt, CutPhase.PROBE, COMMIT_TIMEOUT_MILLIS);
    }

    public void stop() {
        finish(new Result.Failed("the coordinator changed"));
    }

    public void onReply(int senderNodeId, CutReply reply) {
        Attempt current = attempt;
        if (current == null
                || !current.id.equals(reply.cutId())
                || current.phase != reply.phase()
                || !current.awaitedLogIds.contains(reply.logId())) {
            return;
        }
        var end = new Cut.LogEnd(reply.logId(), reply.term(), reply.index());
        if (current.phase == CutPhase.RELEASE && !end.equals(current.ends.get(reply.logId()))) {
            return;
        }
        current.leaderNodeIds.put(reply.logId(), senderNodeId);
        current.ends.put(reply.logId(), end);
        current.awaitedLogIds.remove(reply.logId());
        if (current.awaitedLogIds.isEmpty()) {
            finishPhase(current);
        }
    }

    private void finishPhase(Attempt current) {
        switch (current.phase) {
            case PROBE -> {
                long commitMillis = node.getMonotonicMillis() - current.startMillis;
                startPhase(
                        current,
                        CutPhase.HOLD,
                        Math.min(MAX_HOLD_TIMEOUT_MILLIS, MIN_HOLD_TIMEOUT_MILLIS + HOLD_COMMIT_COUNT * commitMillis));
            }
            case HOLD -> {
                OptionalLong timeMillis = node.clusterClock().findMillis();
                current.timeMillis = timeMillis.orElse(0);
                startPhase(current, CutPhase.RELEASE, COMMIT_TIMEOUT_MILLIS);
                if (timeMillis.isEmpty()) {
                    finish(new Result.Failed("the cluster time is not known yet"));
                } else if (requiredGroupCount.getAsInt() > current.groupCount) {
                    finish(new Result.Failed("a log group was added"));
                }
            }
            case RELEASE -> finish(new Result.Taken(new Cut(current.timeMillis, List.copyOf(current.ends.values()))));
        }
    }

    private void startPhase(Attempt current, CutPhase phase, long timeoutMillis) {
        current.phase = phase;
        for (int logId = LogIds.METADATA; logId < current.groupCount; logId++) {
            current.awaitedLogIds.add(logId);
            Cut.LogEnd end = current.ends.get(logId);
            var request = new ControlMessage.CutRequest(
                    current.id, phase, logId, end == null ? 0 : end.index(), timeoutMillis);
            Integer leaderNodeId = current.leaderNodeIds.get(logId);
            if (logId == LogIds.METADATA) {
                // Only this replica's state is that from which requiredGroupCount is computed.
                node.send(node.nodeId(), request);
            } else if (leaderNodeId != null) {
                node.send(leaderNodeId, request);
            } else {
                node.sendToReplicas(logId, request);
            }
        }
        node.environment().clock().schedule(timeoutMillis, () -> {
            if (current.equals(attempt) && current.phase == phase) {
                finish(new Result.Failed(current.awaitedLogIds.stream()
                        .map(LogIds::getName)
                        .collect(Collectors.joining(", ", "", " did not commit within " + timeoutMillis + " ms"))));
            }
        });
    }

    private void finish(Result result) {
        Attempt current = attempt;
        attempt = null;
        if (current != null) {
            current.callback.accept(result);
        }
    }
}
