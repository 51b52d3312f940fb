package dev.untaint.analysis.trace;

import dev.untaint.model.spill.SpillException;
import dev.untaint.model.spill.SpillFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;

/** Spill files in memory, with a common capacity. */
final class TestDisk {
    final AtomicLong usedBytes = new AtomicLong();
    private final long capacityBytes;

    TestDisk(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    SpillFile createFile() {
        return new SpillFile() {
            private long fileBytes;

            @Override
            public ByteBuffer allocate(int byteCount) {
                if (usedBytes.get() + byteCount > capacityBytes) {
                    throw new SpillException("the disk is full", new IOException("ENOSPC"));
                }
                usedBytes.addAndGet(byteCount);
                fileBytes += byteCount;
                return ByteBuffer.allocate(byteCount);
            }

            @Override
            public void delete() {
                usedBytes.addAndGet(-fileBytes);
                fileBytes = 0;
            }
        };
    }
}
