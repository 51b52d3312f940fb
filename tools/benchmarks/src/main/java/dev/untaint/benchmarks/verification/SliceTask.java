package dev.untaint.benchmarks.verification;

import dev.untaint.analysis.history.KeySlice;
import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.Codecs;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Arrays;

/**
 * One stage of the verification of one slice of a log group's keys. Immutable.
 *
 * @param minLiveId every id of the generated history is smaller, and no other; {@link #NOT_GENERATED} without one
 */
@SuppressWarnings("ArrayRecordComponent")
public record SliceTask(
        String repairId, Stage stage, byte[] payload, long minLiveId, int group, int sliceIndex, int sliceCount) {
    static final long NOT_GENERATED = Long.MIN_VALUE;

    /** A removal has one stage. A replay's slice stays in memory from its first stage to its last. */
    public enum Stage {
        /** The payload is a {@link Closure}. */
        VERIFY_REMOVAL,
        /** The payload has the ids of the removed and of the rerun requests. */
        OPEN_REPLAY,
        /** The payload is a query of the oracle. */
        READ_WRITES,
        /** The payload is a {@link ReplaySliceVerifier.Corrections}. */
        FINISH_REPLAY
    }

    /** Returns the encoding, which ends with the payload. Tasks may share that, so it is not copied. */
    public InputStream openEncoding() {
        byte[] header = Codecs.get(SliceTask.class).encode(withStage(stage, new byte[0]));
        return new SequenceInputStream(new ByteArrayInputStream(header), new ByteArrayInputStream(payload));
    }

    public static SliceTask decode(byte[] encoding) {
        var reader = new ByteReader(encoding);
        SliceTask header = Codecs.get(SliceTask.class).read(reader);
        return header.withStage(header.stage, Arrays.copyOfRange(encoding, reader.getPosition(), encoding.length));
    }

    SliceTask withStage(Stage otherStage, byte[] otherPayload) {
        return new SliceTask(repairId, otherStage, otherPayload, minLiveId, group, sliceIndex, sliceCount);
    }

    KeySlice getKeys() {
        return new KeySlice(sliceIndex, sliceCount);
    }

    String describeSlice() {
        return "slice " + getKeys() + " of group " + group;
    }
}
