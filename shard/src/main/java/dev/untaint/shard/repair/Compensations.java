package dev.untaint.shard.repair;

import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.StreamRecord.FieldChange;
import dev.untaint.model.repair.FeedItem.Compensation;
import dev.untaint.model.step.Limits;
import dev.untaint.model.step.StepException;
import dev.untaint.shard.key.KeyState;
import dev.untaint.shard.stream.Counter;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the compensations of an activated repair to a key, at its first access or for the {@link Sweep}. Owner thread
 * only. Each application is a record, which the next feed leaves out, so a crash neither repeats nor skips one. A key
 * that cannot be compensated stays inaccessible.
 *
 * <p>A key with several slices is left to the sweep. Its calls wait, and their timeouts restart with each slice.
 */
final class Compensations {
    private static final Logger LOG = LoggerFactory.getLogger(Compensations.class);
    private static final int MAX_RECORD_BYTES = 256 << 10;

    private final RepairFollower repair;
    private final SessionScope session;
    private final ShardContext context;
    private final int epoch;
    private final StagedFeed feed;
    /** The keys with several slices for which a call has waited. */
    private final Set<String> awaitedKeys = new HashSet<>();

    private boolean awaitedSliceApplied;
    private String errorMessage = "";

    Compensations(RepairFollower repair, int epoch, StagedFeed feed) {
        this.repair = repair;
        session = repair.session;
        context = repair.context;
        this.epoch = epoch;
        this.feed = feed;
    }

    String getError() {
        return errorMessage.isEmpty() ? feed.getError() : errorMessage;
    }

    boolean hasAwaitedKeys() {
        return !awaitedKeys.isEmpty();
    }

    /** Compensates an unlocked key, if it needs that. Returns false if the caller must wait. */
    boolean compensate(KeyState key) {
        if (feed.hasFailure(key.key)) {
            return false;
        }
        StagedCompensations staged = feed.getCompensations();
        List<Compensation> remainder = staged.findRemainder(key.key);
        if (remainder == null) {
            if (awaitedKeys.add(key.key)) {
                staged.prioritizeKey(key.key);
                repair.startWorkIfReleased();
            }
            return false;
        }
        if (remainder.isEmpty()) {
            return true;
        }
        boolean applied = apply(key, remainder);
        if (applied) {
            staged.removeRemainder(key.key, remainder);
        }
        return applied;
    }

    /** The sweep has applied one of several slices of a key. */
    void onSliceApplied(Slice slice) {
        awaitedSliceApplied |= awaitedKeys.contains(slice.key());
        if (!feed.getCompensations().isKeyPending(slice) && awaitedKeys.remove(slice.key())) {
            session.execute(repair.host::retryParkedCalls);
        }
    }

    void onTick(long nowMillis) {
        if (!awaitedSliceApplied) {
            return;
        }
        awaitedSliceApplied = false;
        repair.host.extendDeadlines(awaitedKeys, nowMillis);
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
                changes.add(createChange(key, compensation));
            }
        } catch (StepException error) {
            if (errorMessage.isEmpty()) {
                errorMessage = String.valueOf(error.getMessage());
                LOG.error("{} cannot apply the repair of epoch {}: {}", context.info.getName(), epoch, errorMessage);
            }
            return false;
        } catch (RuntimeException error) {
            session.onStoreError(error);
            return false;
        }
        appendChanges(key, changes);
        return true;
    }

    private static FieldChange createChange(KeyState key, Compensation compensation) {
        String field = compensation.field();
        long version = key.getVersion(field);
        if (version != compensation.expectedVersion()) {
            throw new StepException(
                    Outcome.UNAVAILABLE,
                    "field " + field + " of key " + key.key + " has version " + version + ", expected "
                            + compensation.expectedVersion());
        }
        return new FieldChange(field, key.getValue(field), compensation.base());
    }

    private void appendChanges(KeyState key, List<FieldChange> changes) {
        int start = 0;
        long bytes = 0;
        for (int index = 0; index < changes.size(); index++) {
            FieldChange change = changes.get(index);
            bytes += (long) change.field().length()
                    + Limits.getValueBytes(change.before())
                    + Limits.getValueBytes(change.after());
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
        long changedTotal = repair.addChangedFields(changedCount);
        long position = session.stream.append(new StreamRecord.Compensated(epoch, key.key, changes, changedTotal));
        for (FieldChange change : changes) {
            key.write(change.field(), change.after(), position);
        }
        context.count(Counter.FIELDS_COMPENSATED, changes.size());
    }
}
