package dev.untaint.analysis.history;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.codec.Since;
import dev.untaint.protocol.message.CopyPage;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.protocol.message.StreamSummary;
import java.util.List;
import java.util.Objects;

/**
 * The durable state of one stream.
 *
 * @param open whether appends of {@code writerEpoch} are accepted
 * @param sequence the last append of {@code writerEpoch}
 * @param lastCrashMillis the id limit of the last owner that ended without a release, or 0. Query records up to that
 *     time may be lost.
 * @param timestamp no step of the stream has a later one, unless an earlier release has appended it
 */
public record StreamState(
        int shardId,
        long processId,
        long openSequence,
        long writerEpoch,
        boolean open,
        boolean released,
        long sequence,
        long endPosition,
        long idLimitMillis,
        long lastCrashMillis,
        StreamSummary summary,
        @Since(9) long timestamp) {

    public static final Codec<StreamState> CODEC = Codecs.get(StreamState.class);

    private static final int LAST_UNRECORDED_SCHEMA_VERSION = 8;

    /** A log or a snapshot of an earlier release may have the handover. */
    public static StreamState decode(CopyPage.Handover handover) {
        ByteReader reader = new ByteReader(handover.streamState());
        reader.setSchemaVersion(Math.max(handover.schemaVersion(), LAST_UNRECORDED_SCHEMA_VERSION));
        return CODEC.read(reader);
    }

    public static StreamState createEmpty(int shardId) {
        return new StreamState(shardId, 0, 0, 0, false, true, 0, 0, 0, 0, StreamSummary.EMPTY, 0);
    }

    /** Returns the stream of a shard that is split from this one. Its ids will be later than each commit's selector. */
    public StreamState createSplitStream(int newShardId, List<StreamMessage.Commit> commits) {
        long idFloorMillis = commits.stream()
                .mapToLong(StreamMessage.Commit::selectorEndMillis)
                .max()
                .orElse(0);
        // Until its first append, the new shard counts as having all of the pending effects and held work.
        var inherited = new StreamSummary(
                0, summary.pendingEffects(), summary.epoch(), summary.finishedEpoch(), 0, 0, summary.heldWork());
        return new StreamState(
                newShardId, 0, 0, 0, false, true, 0, endPosition, idFloorMillis, lastCrashMillis, inherited, timestamp);
    }

    public StreamState withOwner(StreamMessage.OpenStream owner, long nextWriterEpoch) {
        return new StreamState(
                shardId,
                owner.processId(),
                owner.openSequence(),
                nextWriterEpoch,
                true,
                false,
                0,
                endPosition,
                idLimitMillis,
                released ? lastCrashMillis : idLimitMillis,
                summary,
                timestamp);
    }

    public StreamState withAppend(StreamMessage.Append append) {
        boolean release = append.release();
        return new StreamState(
                shardId,
                processId,
                openSequence,
                writerEpoch,
                !release,
                release,
                append.sequence(),
                endPosition + append.recordCount(),
                release ? append.idLimitMillis() : Math.max(idLimitMillis, append.idLimitMillis()),
                lastCrashMillis,
                Objects.requireNonNullElse(append.summary(), summary),
                Math.max(timestamp, append.timestamp()));
    }

    public StreamState withClose() {
        return new StreamState(
                shardId,
                processId,
                openSequence,
                writerEpoch,
                false,
                released,
                sequence,
                endPosition,
                idLimitMillis,
                lastCrashMillis,
                summary,
                timestamp);
    }

    /** Closes the stream as after a crash of its owner, since appends up to {@code timeMillis} may be lost. */
    public StreamState withLoss(long timeMillis) {
        long limitMillis = Math.max(idLimitMillis, timeMillis);
        return new StreamState(
                shardId,
                processId,
                openSequence,
                writerEpoch,
                false,
                false,
                sequence,
                endPosition,
                limitMillis,
                limitMillis,
                summary,
                timestamp);
    }

    public boolean accepts(StreamMessage.Append append) {
        return open
                && append.writerEpoch() == writerEpoch
                && append.sequence() == sequence + 1
                && (append.recordCount() == 0 || append.firstPosition() == endPosition + 1);
    }
}
