package dev.untaint.launcher;

import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Passes writes to a daemon thread, so that a full pipe blocks no caller. Thread-safe.
 *
 * <p>A write that exceeds the buffer's capacity is dropped, as is every later one until the buffer is empty. A line
 * with the number of dropped bytes then takes their position. A crash loses the buffer.
 */
final class NonBlockingOutputStream extends OutputStream {
    private final PrintStream target;
    private final int capacityBytes;
    private final Queue<byte[]> chunks = new ArrayDeque<>();
    /** Includes the chunk that is being written. */
    private long bufferedBytes;

    private long droppedBytes;

    private NonBlockingOutputStream(PrintStream target, int capacityBytes) {
        this.target = target;
        this.capacityBytes = capacityBytes;
    }

    static NonBlockingOutputStream start(PrintStream target, int capacityBytes) {
        var stream = new NonBlockingOutputStream(target, capacityBytes);
        Thread.ofPlatform().daemon().name("output-writer").start(stream::writeChunks);
        return stream;
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
        if (droppedBytes > 0 || bufferedBytes + length > capacityBytes) {
            droppedBytes += length;
        } else {
            enqueueChunk(Arrays.copyOfRange(bytes, offset, offset + length));
        }
        notifyAll();
    }

    /** Returns whether the target has received all output within {@code timeout}. */
    synchronized boolean awaitDrained(Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (bufferedBytes + droppedBytes > 0) {
            long remainingNanos = deadlineNanos - System.nanoTime();
            if (remainingNanos <= 0) {
                return false;
            }
            TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
        }
        return true;
    }

    private void enqueueChunk(byte[] chunk) {
        chunks.add(chunk);
        bufferedBytes += chunk.length;
    }

    private void writeChunks() {
        try {
            while (true) {
                byte[] chunk = takeChunk();
                target.writeBytes(chunk);
                target.flush();
                releaseBytes(chunk.length);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized byte[] takeChunk() throws InterruptedException {
        while (chunks.isEmpty() && droppedBytes == 0) {
            wait();
        }
        if (chunks.isEmpty()) {
            enqueueChunk("untaint: dropped %d bytes of output, because the stream was blocked%n"
                    .formatted(droppedBytes)
                    .getBytes(target.charset()));
            droppedBytes = 0;
        }
        return chunks.remove();
    }

    private synchronized void releaseBytes(int byteCount) {
        bufferedBytes -= byteCount;
        notifyAll();
    }
}
