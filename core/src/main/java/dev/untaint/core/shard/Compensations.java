package dev.untaint.core.shard;

import dev.untaint.core.record.Outcome;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.StreamRecord.FieldChange;
import dev.untaint.core.record.Value;
import dev.untaint.core.repair.FeedItem;
import dev.untaint.core.repair.FeedItem.Compensation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the compensations of an activated repair: a key's at its first access, and the rest in a sweep.
 *
 * <p>The sweep reads the store on background threads and applies one small batch per event, so live calls interleave
 * with it, and it pauses while the log or the store lags. Each application is a record, which the next feed leaves out,
 * so a crash neither repeats nor skips one. A key that cannot be compensated stays inaccessible.
 */
final class Compensations {
    private static final Logger LOG = LoggerFactory.getLogger(Compensations.class);
    private static final int BATCH_FIELDS = 256;
    private static final int MAX_BATCHES_IN_FLIGHT = 3;
    private static final long MAX_LOG_BACKLOG_BYTES = 256 << 10;
    private static final long MAX_STORE_BACKLOG_BYTES = 8 << 20;
    private static final int MAX_RECORD_BYTES = 256 << 10;

    /** {@code fields} is empty if the key was cached when the batch started. */
    private record SweepItem(KeyState key, List<String> fields) {}

    private final Session session;
    private final ShardContext context;
    private final int epoch;
    private final StagedFeed feed;
    private final Runnable onBatchApplied;
    private final List<String> deferredKeys = new ArrayList<>();
    private int batchCount;
    private boolean awaitingLog;
    private String problem = "";

    Compensations(Session session, ShardContext context, int epoch, StagedFeed feed, Runnable onBatchApplied) {
        this.session = session;
        this.context = context;
        this.epoch = epoch;
        this.feed = feed;
        this.onBatchApplied = onBatchApplied;
    }

    String getProblem() {
        return problem;
    }

    /** Compensates an unlocked key, if it needs that. Returns false if that is impossible. */
    boolean compensate(KeyState key) {
        Map<String, Compensation> fields = feed.getCompensations(key.key);
        if (fields.isEmpty()) {
            return true;
        }
        List<FieldChange> changes = new ArrayList<>(fields.size());
        try {
            for (Compensation compensation : fields.values()) {
                key.loadField(compensation.field());
                changes.add(evaluate(key, compensation));
            }
        } catch (StepException error) {
            if (problem.isEmpty()) {
                problem = String.valueOf(error.getMessage());
                LOG.error("{} cannot apply the repair of epoch {}: {}", context.info.getName(), epoch, problem);
            }
            return false;
        } catch (RuntimeException error) {
            session.onStoreError(error);
            return false;
        }
        feed.removeCompensations(key.key);
        appendChanges(key, changes);
        return true;
    }

    private FieldChange evaluate(KeyState key, Compensation compensation) {
        String field = compensation.field();
        long version = key.getVersion(field);
        if (version != compensation.expectedVersion()) {
            throw createProblem(
                    compensation, "has version " + version + ", expected " + compensation.expectedVersion());
        }
        return new FieldChange(field, key.getValue(field), computeCleanValue(context.code, compensation));
    }

    /** Throws {@link StepException} if an operation is unknown or fails. Any thread may call it. */
    static Value computeCleanValue(ServiceCode code, Compensation compensation) {
        Value value = compensation.base();
        for (FeedItem.OperationCall call : compensation.operations()) {
            if (!code.hasOperation(call.operation())) {
                throw createProblem(compensation, "needs operation " + call.operation() + ", which the service lacks");
            }
            try {
                value = code.applyOperation(call.operation(), value, call.argument());
            } catch (RuntimeException error) {
                throw createProblem(compensation, "needs operation " + call.operation() + ", which failed: " + error);
            }
        }
        return value;
    }

    private static StepException createProblem(Compensation compensation, String problem) {
        return new StepException(
                Outcome.UNAVAILABLE, "field " + compensation.field() + " of key " + compensation.key() + " " + problem);
    }

    private void appendChanges(KeyState key, List<FieldChange> changes) {
        int start = 0;
        long bytes = 0;
        for (int index = 0; index < changes.size(); index++) {
            FieldChange change = changes.get(index);
            bytes += (long) change.field().length()
                    + KeyState.getValueBytes(change.before())
                    + KeyState.getValueBytes(change.after());
            if (bytes >= MAX_RECORD_BYTES || index == changes.size() - 1) {
                appendRecord(key, changes.subList(start, index + 1));
                start = index + 1;
                bytes = 0;
            }
        }
    }

    private void appendRecord(KeyState key, List<FieldChange> changes) {
        int changedCount = 0;
        for (FieldChange change : changes) {
            changedCount += change.before().equals(change.after()) ? 0 : 1;
        }
        long changedTotal = session.repair.addChangedFields(changedCount);
        long position = session.stream.append(new StreamRecord.Compensated(epoch, key.key, changes, changedTotal));
        for (FieldChange change : changes) {
            key.write(change.field(), change.after(), position);
        }
        context.count(Counter.FIELDS_COMPENSATED, changes.size());
    }

    /** Tries again the keys that were locked or could not be compensated. */
    void onTick() {
        feed.returnUnsweptKeys(deferredKeys);
        deferredKeys.clear();
        continueSweep();
    }

    void continueSweep() {
        while (feed.hasUnsweptKeys()
                && batchCount < MAX_BATCHES_IN_FLIGHT
                && !awaitingLog
                && !session.isDraining()
                && session.storeWriter.getBacklogBytes() < MAX_STORE_BACKLOG_BYTES) {
            if (session.stream.getBacklogBytes() >= MAX_LOG_BACKLOG_BYTES) {
                awaitingLog = true;
                session.stream.awaitDurable(session.stream.getLastPosition(), () -> {
                    awaitingLog = false;
                    continueSweep();
                });
            } else {
                startBatch();
            }
        }
    }

    /**
     * A key that is not cached is fully in the store, and stays so until it is compensated. So what the batch loads is
     * valid for each key that still needs its compensations afterwards.
     */
    private void startBatch() {
        List<SweepItem> items = new ArrayList<>();
        int fieldCount = 0;
        while (fieldCount < BATCH_FIELDS) {
            String key = feed.takeUnsweptKey();
            if (key == null) {
                break;
            }
            Set<String> fields = feed.getCompensations(key).keySet();
            fieldCount += Math.max(1, fields.size());
            items.add(new SweepItem(
                    new KeyState(key, context.store), session.cache.contains(key) ? List.of() : List.copyOf(fields)));
        }
        batchCount++;
        session.submit(
                () -> {
                    items.forEach(item -> item.fields().forEach(item.key()::loadField));
                    return items;
                },
                this::applyBatch,
                error -> {
                    batchCount--;
                    items.forEach(item -> deferredKeys.add(item.key().key));
                    session.onStoreError(error);
                });
    }

    private void applyBatch(List<SweepItem> items) {
        batchCount--;
        for (SweepItem item : items) {
            if (!feed.getCompensations(item.key().key).isEmpty()) {
                KeyState key = session.cache.adopt(item.key());
                if (key.locked || !compensate(key)) {
                    deferredKeys.add(key.key);
                } else {
                    session.cache.updateSize(key);
                }
            }
        }
        onBatchApplied.run();
        continueSweep();
    }
}
