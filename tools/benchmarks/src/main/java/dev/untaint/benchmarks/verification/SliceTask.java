package dev.untaint.benchmarks.verification;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.Codecs;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Arrays;

/**
 * What the verifier of one slice of a log group's keys needs to know. Immutable.
 *
 * @param closure the result of {@link Closure#encode}
 * @param minLiveId every id of the generated history is smaller, and no other
 */
@SuppressWarnings("ArrayRecordComponent")
public record SliceTask(String repairId, byte[] closure, long minLiveId, int group, int sliceIndex, int sliceCount) {
    /** Returns the encoding, which ends with the closure. All tasks share that, so it is not copied. */
    public InputStream openEncoding() {
        byte[] header = Codecs.get(SliceTask.class).encode(withClosure(new byte[0]));
        return new SequenceInputStream(new ByteArrayInputStream(header), new ByteArrayInputStream(closure));
    }

    public static SliceTask decode(byte[] encoding) {
        var reader = new ByteReader(encoding);
        SliceTask header = Codecs.get(SliceTask.class).read(reader);
        return header.withClosure(Arrays.copyOfRange(encoding, reader.getPosition(), encoding.length));
    }

    private SliceTask withClosure(byte[] other) {
        return new SliceTask(repairId, other, minLiveId, group, sliceIndex, sliceCount);
    }
}
