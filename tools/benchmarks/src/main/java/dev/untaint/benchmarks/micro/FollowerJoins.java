package dev.untaint.benchmarks.micro;

import dev.untaint.analysis.history.ForwardingHistory;
import dev.untaint.analysis.history.ForwardingReader;
import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.history.WriteCursor;
import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.id.IdCodec;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.StepColumn;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * A prototype of followers that join two thirds of the members with the write column. They are threads on the cores
 * {@code -DfollowerCores}, behind a link with a bandwidth and a round trip. They share the leader's disk and cache.
 */
final class FollowerJoins extends ForwardingHistory {
    static final String CORES = System.getProperty("followerCores", "");
    static final AtomicLong TRANSFERRED_BYTES = new AtomicLong();

    private static final long NANOS_PER_KB = 8_000_000L / Long.getLong("linkMbit", 1_000);
    private static final long ONE_WAY_NANOS = Long.getLong("roundTripMillis", 0) * 500_000;
    private static final int MIN_REMOTE_IDS = 2_048;
    private static final ExecutorService FOLLOWERS = Executors.newFixedThreadPool(8, task -> Thread.ofPlatform()
            .daemon()
            .unstarted(() -> {
                moveToFollowerCores();
                task.run();
            }));

    private final AtomicLong outboundFreeNanos = new AtomicLong();
    private final AtomicLong inboundFreeNanos = new AtomicLong();
    private final AtomicInteger taskCount = new AtomicInteger();

    FollowerJoins(History history) {
        super(history);
    }

    private static void moveToFollowerCores() {
        try {
            String threadId = Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName().toString();
            new ProcessBuilder("taskset", "-pc", CORES, threadId).start().waitFor();
        } catch (Exception error) {
            throw new IllegalStateException(error);
        }
    }

    private static void transfer(AtomicLong freeNanos, int byteCount) {
        TRANSFERRED_BYTES.addAndGet(byteCount);
        long dueNanos = ONE_WAY_NANOS
                + freeNanos.updateAndGet(free -> Math.max(free, System.nanoTime()) + NANOS_PER_KB * byteCount / 1_000);
        while (System.nanoTime() < dueNanos) {
            LockSupport.parkNanos(dueNanos - System.nanoTime());
        }
    }

    @Override
    public HistoryReader createReader() {
        return new ForwardingReader(super.createReader()) {
            @Override
            public WriteCursor findSteps(StepColumn column, long[] ids, long fromOffset, long toOffset) {
                if (ids.length < MIN_REMOTE_IDS || taskCount.getAndIncrement() % 3 == 0) {
                    return super.findSteps(column, ids, fromOffset, toOffset);
                }
                ByteWriter request = new ByteWriter();
                for (int index = 0; index < ids.length; index++) {
                    IdCodec.writeId(request, ids[index], index == 0 ? 0 : ids[index - 1]);
                }
                transfer(outboundFreeNanos, request.size());
                byte[] rows = CompletableFuture.supplyAsync(
                                () -> encodeRows(super.findSteps(column, ids, fromOffset, toOffset)), FOLLOWERS)
                        .join();
                transfer(inboundFreeNanos, rows.length);
                return new Rows(new ByteReader(rows));
            }
        };
    }

    private static byte[] encodeRows(WriteCursor steps) {
        ByteWriter rows = new ByteWriter();
        long previousOffset = 0;
        for (RecordView step; (step = steps.readNext()) != null; previousOffset = steps.getOffset()) {
            rows.writeSigned(steps.getOffset() - previousOffset);
            rows.writeUnsigned(steps.getShardId());
            rows.writeUnsigned(steps.findPosition());
            step.writeTo(rows);
        }
        return rows.toByteArray();
    }

    private static final class Rows implements WriteCursor {
        private final ByteReader reader;
        private final RecordView view = new RecordView();
        private long offset;
        private int shardId;
        private long position;

        Rows(ByteReader reader) {
            this.reader = reader;
        }

        @Override
        public RecordView readNext() {
            if (!reader.hasRemaining()) {
                return null;
            }
            offset += reader.readSigned();
            shardId = (int) reader.readUnsigned();
            position = reader.readUnsigned();
            int length = reader.skipBytes();
            return view.wrap(reader.getArray(), reader.getPosition() - length, length);
        }

        @Override
        public long getOffset() {
            return offset;
        }

        @Override
        public int getShardId() {
            return shardId;
        }

        @Override
        public long getMinPosition() {
            return position;
        }

        @Override
        public long findPosition() {
            return position;
        }
    }
}
