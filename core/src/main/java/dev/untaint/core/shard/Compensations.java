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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the compensations of an activated repair to a key, at its first access or for the {@link Sweep}. Owner thread
 * only. Each application is a record, which the next feed leaves out, so a crash neither repeats nor skips one. A key
 * that cannot be compensated stays inaccessible.
 */
final class Compensations {
    private static final Logger LOG = LoggerFactory.getLogger(Compensations.class);
    private static final int MAX_RECORD_BYTES = 256 << 10;

    private final Session session;
    private final ShardContext context;
    private final int epoch;
    private final StagedFeed feed;
    private String problem = "";

    Compensations(Session session, ShardContext context, int epoch, StagedFeed feed) {
        this.session = session;
        this.context = context;
        this.epoch = epoch;
        this.feed = feed;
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
        boolean applied = apply(key, List.copyOf(fields.values()));
        if (applied) {
            feed.removeCompensations(key.key);
        }
        return applied;
    }

    /** Appends and caches the changes of an unlocked key. Returns false, and changes nothing, if that is impossible. */
    boolean apply(KeyState key, List<Compensation> compensations) {
        List<FieldChange> changes = new ArrayList<>(compensations.size());
        try {
            if (compensations.size() > 1) {
                FieldLoader loader = new FieldLoader(context.store);
                loader.add(key, compensations);
                loader.flush();
            }
            for (Compensation compensation : compensations) {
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
}
