package dev.untaint.control.group;

import dev.untaint.analysis.trace.field.PendingEvaluation;
import dev.untaint.model.id.Stamp;
import dev.untaint.model.repair.Evaluation;
import dev.untaint.protocol.message.StreamMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Has shards evaluate operations for one tracer, which does not run meanwhile. Owner thread only. */
final class EvaluationRequests {
    private static final long MAX_BATCH_BYTES = 1 << 20;
    private static final long RESEND_MILLIS = 500;

    /** The evaluations of one shard. The tracer lists those again that the response leaves out. */
    private static final class Batch {
        final List<PendingEvaluation> evaluations = new ArrayList<>();
        final Stamp id;
        long byteCount;
        long resendMillis = Long.MIN_VALUE;

        Batch(Stamp id) {
            this.id = id;
        }
    }

    private final GroupTerm term;
    private final Map<Integer, Batch> batchesByShard = new TreeMap<>();
    /**
     * The problem of each shard whose last response lacked an operation, while the tracer still has requests for it.
     */
    private final Map<Integer, String> missingOperationsByShard = new TreeMap<>();

    private long retryMillis = Long.MIN_VALUE;

    EvaluationRequests(GroupTerm term) {
        this.term = term;
    }

    /** Requires that no request is pending. */
    void startRequests(List<PendingEvaluation> evaluations) {
        for (PendingEvaluation pending : evaluations) {
            Batch batch = batchesByShard.computeIfAbsent(pending.shardId, _ -> new Batch(term.createStamp()));
            if (batch.byteCount < MAX_BATCH_BYTES) {
                batch.evaluations.add(pending);
                batch.byteCount += pending.byteCount;
            }
        }
        missingOperationsByShard.keySet().retainAll(batchesByShard.keySet());
        sendDueRequests();
    }

    void sendDueRequests() {
        long nowMillis = term.node.getMonotonicMillis();
        batchesByShard.forEach((shardId, batch) -> {
            if (nowMillis >= batch.resendMillis && term.state.getStream(shardId).open()) {
                batch.resendMillis = nowMillis + RESEND_MILLIS;
                term.node.send(
                        shardId,
                        new StreamMessage.Evaluate(
                                batch.id,
                                batch.evaluations.stream()
                                        .map(pending -> pending.evaluation)
                                        .toList()));
            }
        });
    }

    void onResponse(int shardId, StreamMessage.Evaluated response) {
        Batch batch = batchesByShard.get(shardId);
        if (batch == null
                || !batch.id.equals(response.id())
                || response.results().isEmpty()) {
            return;
        }
        missingOperationsByShard.remove(shardId);
        for (int index = 0;
                index < Math.min(batch.evaluations.size(), response.results().size());
                index++) {
            Evaluation.Result result = response.results().get(index);
            if (result.missingOperation().isEmpty()) {
                batch.evaluations.get(index).setResult(result);
            } else {
                // The operation's request may yet become a member, so the tracer must be able to continue.
                batch.evaluations.get(index).cancel();
                missingOperationsByShard.putIfAbsent(shardId, result.missingOperation());
                retryMillis = term.node.getMonotonicMillis() + RESEND_MILLIS;
            }
        }
        batchesByShard.remove(shardId);
        term.loop.requestRun();
    }

    boolean isPending() {
        return !batchesByShard.isEmpty() || term.node.getMonotonicMillis() < retryMillis;
    }

    boolean hasMissingOperation() {
        return !missingOperationsByShard.isEmpty();
    }

    /** Returns the shard's name and its problem, or null if no evaluation waits for it. */
    @Nullable String describeWait(ShardSession session) {
        String missingOperation = missingOperationsByShard.get(session.getId());
        if (missingOperation != null) {
            return session.describe() + " (the trace " + missingOperation + ")";
        }
        return batchesByShard.containsKey(session.getId()) ? session.describe() : null;
    }
}
