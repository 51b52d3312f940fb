package dev.untaint.shard.repair;

import dev.untaint.model.record.Op;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.repair.FeedItem.Compensation;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import dev.untaint.shard.stream.StoreWriter;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a repair has staged on this shard: compensations and members' effects. After a crash the group sends a new feed.
 * The activation takes it over as it is, and the sweep empties it.
 *
 * <p>A chunk is staged only when its operations are evaluated and, beyond the memory budget, the feed is on disk.
 * So whatever would keep the shard from applying the feed is known before the commit. Both run in the background, for
 * one chunk at a time, during which the owner thread changes nothing.
 */
final class StagedFeed {
    private static final Logger LOG = LoggerFactory.getLogger(StagedFeed.class);
    private static final long RETRY_MILLIS = 1_000;
    /** Then the field counts as failed, so that a later item can withdraw it. */
    private static final int MAX_MEMORY_RETRIES = 6;
    /** Further chunks are dropped, and sent again. */
    private static final long MAX_QUEUED_BYTES = 8 << 20;
    /** Failures stay in memory. Staging stops when they exceed the memory budget by this much. */
    private static final long FAILURE_MARGIN_BYTES = 4 << 20;

    final StagedDeliveries deliveries = new StagedDeliveries();
    final FeedFindings findings;

    /** It includes the last staged chunk only once {@link #findings} has covered that. */
    long reportedChunkCount;

    private final RepairFollower repair;
    private final SessionScope session;
    private final ShardContext context;
    private final StagedEffects effects;
    private final StorePrefetch prefetch;
    private final FeedFailures failures = new FeedFailures();
    /** The first one is being staged. */
    private final ArrayDeque<byte[]> queuedChunks = new ArrayDeque<>();

    private StagedCompensations compensations = new StagedCompensations(null);
    private @Nullable SpilledFeed disk;
    private String diskError = "";
    private long queuedBytes;
    private long chunkCount;
    private int memoryRetryCount;
    private boolean inBackground;
    private boolean closed;

    StagedFeed(RepairFollower repair) {
        this.repair = repair;
        session = repair.session;
        context = repair.context;
        effects = new StagedEffects(context.code);
        findings = new FeedFindings(repair, effects.emits);
        prefetch = new StorePrefetch(repair);
    }

    /** Returns the number of staged chunks. */
    long getChunkCount() {
        return chunkCount;
    }

    long getDiskWriteCount() {
        return disk == null ? 0 : disk.getWriteCount();
    }

    /** The result is final once all chunks are staged. */
    StagedCompensations getCompensations() {
        return compensations;
    }

    StagedEffects getEffects() {
        return effects;
    }

    /** Returns why the feed cannot be applied, or an empty string. */
    String getError() {
        Exception failure = failures.findFirst();
        if (failure != null) {
            return failure.getMessage()
                    + (isErrorPermanent()
                            ? "; set or delete that field, or correct the operation, and then repair again"
                            : "");
        } else if (!findings.getError().isEmpty()) {
            return findings.getError();
        }
        return diskError.isEmpty() ? effects.getError() : diskError;
    }

    /** Returns whether waiting does not help against {@link #getError}. */
    boolean isErrorPermanent() {
        CleanValues.EvaluationException failure = failures.findFirst();
        return failure == null ? !findings.getError().isEmpty() : !failure.isOperationMissing;
    }

    boolean hasFailure(String key) {
        return failures.contains(key, null);
    }

    boolean hasCompensations() {
        return !compensations.isEmpty() || failures.findFirst() != null;
    }

    /** Returns whether {@code reads} of {@code key} observe a field that has a compensation. */
    boolean isObserved(String key, List<Op> reads) {
        // Linking a lambda here would deoptimize every step at the start of the first repair.
        for (int index = 0; chunkCount > 0 && index < reads.size(); index++) {
            String field = reads.get(index) instanceof Op.FieldOp op ? op.field() : null;
            if (compensations.contains(key, field) || failures.contains(key, field)) {
                return true;
            }
        }
        return false;
    }

    /** Ignores any chunk but the next. {@code chunk} is in the format of {@link FeedItem#CHUNK_CODEC}. */
    void addChunk(long index, byte[] chunk) {
        if (index == chunkCount + queuedChunks.size() && queuedBytes < MAX_QUEUED_BYTES) {
            queuedChunks.add(chunk);
            queuedBytes += chunk.length;
            stageQueuedChunks();
        }
    }

    /** Frees the disk space of a feed that has been replaced or applied. */
    void close() {
        closed = true;
        findings.close();
        stopPrefetch();
        if (disk != null) {
            disk.close();
        }
    }

    void stopPrefetch() {
        prefetch.stop();
    }

    private void stageQueuedChunks() {
        while (!inBackground
                && !queuedChunks.isEmpty()
                && failures.getAllocatedBytes() - FAILURE_MARGIN_BYTES < context.options.feedMemoryBytes()) {
            DecodedChunk chunk = new DecodedChunk(queuedChunks.getFirst());
            if (!chunk.effects.isEmpty() && !repair.pairings.keys.isLoaded()) {
                inBackground = true;
                repair.pairings.keys.awaitLoaded(() -> resumeStaging(() -> {}));
                return;
            }
            prefetch.addFields(chunk.values);
            if (compensations.getSpilled() == null
                    && failures.findFirst() == null
                    && chunk.tryPutValues(compensations)) {
                stageChunk(chunk, List.of());
            } else if (chunk.needsEvaluation()) {
                inBackground = true;
                session.submit(
                        () -> chunk.evaluate(context.code, this::findState),
                        changes -> onEvaluated(chunk, changes),
                        error -> resumeStaging(() -> {
                            throw error;
                        }));
            } else {
                stageChunk(chunk, chunk.evaluate(context.code, this::findState));
            }
        }
    }

    private void onEvaluated(DecodedChunk chunk, List<DecodedChunk.Change> changes) {
        boolean isOutOfMemory = changes.stream()
                .map(change -> change.state().failure())
                .anyMatch(failure -> failure != null && failure.isOutOfMemory);
        if (isOutOfMemory && memoryRetryCount < MAX_MEMORY_RETRIES) {
            session.schedule(RETRY_MILLIS << memoryRetryCount++, () -> resumeStaging(() -> {}));
        } else {
            memoryRetryCount = isOutOfMemory ? memoryRetryCount : 0;
            resumeStaging(() -> stageChunk(chunk, changes));
        }
    }

    /** Continues with {@code action} after a background task. */
    private void resumeStaging(Runnable action) {
        if (!closed) {
            inBackground = false;
            action.run();
            stageQueuedChunks();
            repair.onChunksStaged();
        }
    }

    private DecodedChunk.FieldState findState(DecodedChunk.FieldId id) {
        return new DecodedChunk.FieldState(
                compensations.find(id.key(), id.field()), failures.find(id.key(), id.field()));
    }

    private void stageChunk(DecodedChunk chunk, List<DecodedChunk.Change> changes) {
        for (FeedItem.EffectItem item : chunk.effects) {
            effects.addItem(item, repair.pairings.keys.mayContain(item.key()), repair.effects::getState, findings);
        }
        chunk.deliveries.forEach(deliveries::apply);
        SpilledCompensations spilled = compensations.getSpilled();
        for (DecodedChunk.Change change : changes) {
            failures.put(change.id().key(), change.id().field(), change.state().failure());
            if (spilled == null) {
                applyInMemory(chunk, change);
            }
        }
        if (spilled != null) {
            writeToDisk(spilled, writer -> changes.forEach(change -> applyOnDisk(spilled, writer, change)));
        } else if (compensations.getAllocatedBytes() + effects.getAllocatedBytes() + deliveries.getAllocatedBytes()
                > context.options.feedMemoryBytes()) {
            moveToDisk();
        } else {
            finishChunk();
        }
    }

    private void applyInMemory(DecodedChunk chunk, DecodedChunk.Change change) {
        Compensation compensation = change.state().compensation();
        if (compensation == null) {
            compensations.remove(change.id().key(), change.id().field());
        } else if (change.offset() < 0) {
            compensations.putDecoded(compensation);
        } else {
            compensations.putEncoded(compensation, chunk.bytes, change.offset());
        }
    }

    private static void applyOnDisk(
            SpilledCompensations spilled, SpilledFeed.Writer writer, DecodedChunk.Change change) {
        Compensation compensation = change.state().compensation();
        if (compensation == null) {
            spilled.remove(writer, change.id().key(), change.id().field());
        } else {
            spilled.put(writer, compensation);
        }
    }

    private void moveToDisk() {
        LOG.info(
                "{} moves a feed of more than {} bytes to its disk",
                context.info.getName(),
                context.options.feedMemoryBytes());
        disk = repair.feedStore.openFeed();
        SpilledCompensations spilled = new SpilledCompensations(disk);
        writeToDisk(
                spilled,
                writer -> compensations.forEachCompensation(compensation -> spilled.put(writer, compensation)));
    }

    /** Runs {@code work} until it succeeds, and moves the effects to the disk with it. */
    private void writeToDisk(SpilledCompensations spilled, Consumer<SpilledFeed.Writer> work) {
        SpilledFeed target = Objects.requireNonNull(disk);
        inBackground = true;
        target.write(
                work.andThen(writer -> effects.writeTo(target, writer))
                        .andThen(writer -> deliveries.writeTo(target, writer)),
                error -> session.execute(() -> resumeStaging(() -> {
                    if (error == null) {
                        diskError = "";
                        compensations = new StagedCompensations(spilled);
                        effects.onWritten(target);
                        deliveries.onWritten(target);
                        finishChunk();
                    } else {
                        onWriteFailed(error, () -> writeToDisk(spilled, work));
                    }
                })));
    }

    private void onWriteFailed(RuntimeException error, Runnable retry) {
        LOG.error("{} cannot write a feed to its disk", context.info.getName(), error);
        diskError = "the feed exceeds the memory budget, and cannot be written to disk: " + error.getMessage();
        inBackground = true;
        session.schedule(
                RETRY_MILLIS,
                () -> resumeStaging(() -> {
                    if (StoreWriter.isCorruption(error)) {
                        throw error; // The next session gets a new feed.
                    }
                    retry.run();
                }));
    }

    private void finishChunk() {
        queuedBytes -= queuedChunks.removeFirst().length;
        chunkCount++;
    }

    /** The earlier repairs must be finished. */
    void updateFindings() {
        if (!inBackground) {
            findings.startUpdate();
        }
    }
}
