package dev.untaint.benchmarks.breakdown;

import dev.untaint.storage.DirectIo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * What a disk can do, measured without the page cache.
 *
 * @param readBytesPerSecond with several large reads in flight
 * @param readMicros the mean time of one random read of a page
 * @param syncMicros the mean time of appending a page and syncing it
 */
public record DiskSpeed(long readBytesPerSecond, long readMicros, long syncMicros) {
    private static final int PAGE_BYTES = 4 << 10;
    private static final int BLOCK_BYTES = 1 << 20;
    private static final int FILE_BYTES = 128 << 20;
    private static final int READER_COUNT = 4;
    private static final int SYNC_COUNT = 20;
    private static final Duration BANDWIDTH_DURATION = Duration.ofMillis(400);
    private static final Duration LATENCY_DURATION = Duration.ofMillis(100);

    /** Measures with a temporary file in {@code directory}. A hypervisor may have that file in a cache of its own. */
    static DiskSpeed measure(Path directory) throws IOException {
        Path file = Files.createTempFile(directory, "disk-speed-", ".tmp");
        try (FileChannel channel =
                        FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE, DirectIo.OPTION);
                Arena arena = Arena.ofConfined()) {
            byte[] content = new byte[BLOCK_BYTES];
            new SplittableRandom(0).nextBytes(content);
            ByteBuffer block =
                    arena.allocate(BLOCK_BYTES, PAGE_BYTES).asByteBuffer().put(content);
            while (channel.position() < FILE_BYTES) {
                channel.write(block.clear());
            }
            channel.force(false);
            long startNanos = System.nanoTime();
            for (int index = 0; index < SYNC_COUNT; index++) {
                channel.write(block.clear().limit(PAGE_BYTES));
                channel.force(false);
            }
            long syncMicros = (System.nanoTime() - startNanos) / 1_000 / SYNC_COUNT;
            double blocksPerSecond = IntStream.range(0, READER_COUNT)
                    .boxed()
                    .gather(Gatherers.mapConcurrent(
                            READER_COUNT, seed -> measureReadRate(channel, BLOCK_BYTES, BANDWIDTH_DURATION, seed)))
                    .mapToDouble(rate -> rate)
                    .sum();
            return new DiskSpeed(
                    (long) (blocksPerSecond * BLOCK_BYTES),
                    (long) (1e6 / measureReadRate(channel, PAGE_BYTES, LATENCY_DURATION, 0)),
                    syncMicros);
        } finally {
            Files.delete(file);
        }
    }

    /** Returns the random reads of {@code byteCount} that one thread completes per second. */
    private static double measureReadRate(FileChannel channel, int byteCount, Duration duration, int seed) {
        var random = new SplittableRandom(seed);
        try (Arena arena = Arena.ofConfined()) {
            ByteBuffer buffer = arena.allocate(byteCount, PAGE_BYTES).asByteBuffer();
            long startNanos = System.nanoTime();
            long readCount = 0;
            do {
                channel.read(buffer.clear(), (long) byteCount * random.nextInt(FILE_BYTES / byteCount));
                readCount++;
            } while (System.nanoTime() - startNanos < duration.toNanos());
            return 1e9 * readCount / (System.nanoTime() - startNanos);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
