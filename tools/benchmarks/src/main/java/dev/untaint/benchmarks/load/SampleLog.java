package dev.untaint.benchmarks.load;

import dev.untaint.benchmarks.workload.RequestKind;
import it.unimi.dsi.fastutil.io.BinIO;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An append-only list of samples, in three longs each and in chunks, so that growth never pauses the generator. Not
 * thread-safe.
 *
 * <pre>
 * word 0: intendedNanos
 * word 1: requestId
 * word 2: latencyMicros (bits 36-63) | status (26-35) | callCount (14-25) | depth (8-13) | epoch (4-7) | kind (0-3)
 * </pre>
 */
public final class SampleLog {
    private static final int WORD_COUNT = 3;
    private static final int CHUNK_SAMPLE_COUNT = 1 << 14;
    private static final int MAX_LATENCY_MICROS = (1 << 28) - 1;
    private static final List<RequestKind> KINDS = List.of(RequestKind.values());

    private final List<LongArrayList> chunks = new ArrayList<>();

    public void add(Sample sample) {
        if (chunks.isEmpty() || chunks.getLast().size() == CHUNK_SAMPLE_COUNT * WORD_COUNT) {
            chunks.add(new LongArrayList(CHUNK_SAMPLE_COUNT * WORD_COUNT));
        }
        LongArrayList chunk = chunks.getLast();
        chunk.add(sample.intendedNanos());
        chunk.add(sample.requestId());
        chunk.add((long) Math.min(sample.latencyMicros(), MAX_LATENCY_MICROS) << 36
                | encodeBits(sample.status(), 26, 10)
                | encodeBits(sample.callCount(), 14, 12)
                | encodeBits(sample.depth(), 8, 6)
                | encodeBits(sample.epoch(), 4, 4)
                | encodeBits(sample.kind().ordinal(), 0, 4));
    }

    /** Takes over the samples of {@code other}, which must not be used afterwards. */
    public void merge(SampleLog other) {
        chunks.addAll(other.chunks);
    }

    /** Returns the samples, in no particular order. The stream may be made parallel. */
    public Stream<Sample> stream() {
        return chunks.stream()
                .flatMap(chunk -> IntStream.range(0, chunk.size() / WORD_COUNT)
                        .mapToObj(index -> decodeSample(chunk, index * WORD_COUNT)));
    }

    /** Writes each chunk as its word count and its words, and then a count of 0. */
    void writeTo(OutputStream stream) throws IOException {
        var out = new DataOutputStream(new BufferedOutputStream(stream));
        for (LongArrayList chunk : chunks) {
            out.writeInt(chunk.size());
            BinIO.storeLongs(chunk.elements(), 0, chunk.size(), out);
        }
        out.writeInt(0);
        out.flush();
    }

    /** Reads the output of {@link #writeTo}, and adds {@code shiftNanos} to each sample's time. */
    static SampleLog readFrom(InputStream stream, long shiftNanos) throws IOException {
        var in = new DataInputStream(new BufferedInputStream(stream));
        var samples = new SampleLog();
        for (int wordCount = in.readInt(); wordCount > 0; wordCount = in.readInt()) {
            var chunk = new LongArrayList(wordCount);
            for (int index = 0; index < wordCount; index++) {
                chunk.add(in.readLong() + (index % WORD_COUNT == 0 ? shiftNanos : 0));
            }
            samples.chunks.add(chunk);
        }
        return samples;
    }

    private static Sample decodeSample(LongArrayList chunk, int offset) {
        long word = chunk.getLong(offset + 2);
        return new Sample(
                KINDS.get(decodeBits(word, 0, 4)),
                chunk.getLong(offset),
                decodeBits(word, 36, 28),
                decodeBits(word, 26, 10),
                chunk.getLong(offset + 1),
                decodeBits(word, 4, 4),
                decodeBits(word, 14, 12),
                decodeBits(word, 8, 6));
    }

    private static long encodeBits(int value, int shift, int bitCount) {
        return (long) Objects.checkIndex(value, 1 << bitCount) << shift;
    }

    private static int decodeBits(long word, int shift, int bitCount) {
        return (int) (word >>> shift) & ((1 << bitCount) - 1);
    }
}
