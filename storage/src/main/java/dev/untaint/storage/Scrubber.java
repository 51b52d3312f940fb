package dev.untaint.storage;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Verifies all checksums at about 16 MiB/s, so that damage to bytes that nobody reads is found while the peers still
 * have a copy. A pass starts when the history is opened, and an hour after the last one ended. It starts at a random
 * file, so that a node which restarts more often than a pass takes still verifies each file in time. One thread runs
 * it.
 */
final class Scrubber {
    private static final int SLICE_BYTES = 4 << 20;
    private static final long SLICE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long PASS_INTERVAL_NANOS = TimeUnit.HOURS.toNanos(1);

    /** For benchmarks that count the reads of many groups in one process (journal/incident-benchmark.md). */
    static final String DELAY_PROPERTY = "untaint.scrubDelaySeconds";

    private final Catalog catalog;
    private final List<BaseStore> stores;
    private final Deque<MappedFile> remainingFiles = new ArrayDeque<>();
    private final Deque<BaseStore> remainingStores = new ArrayDeque<>();
    private long position;
    private byte[] storeCursor = new byte[0];
    private long nextSliceNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(Long.getLong(DELAY_PROPERTY, 0));

    Scrubber(Catalog catalog, List<BaseStore> stores) {
        this.catalog = catalog;
        this.stores = stores;
    }

    /** Verifies the next slice, if it is due. */
    void scrubSlice() throws IOException {
        if (System.nanoTime() - nextSliceNanos < 0) {
            return;
        }
        if (remainingStores.isEmpty()) {
            List<MappedFile> files = new ArrayList<>();
            catalog.getVersion().getFiles().forEach(file -> files.add(file.getFile()));
            Collections.rotate(files, ThreadLocalRandom.current().nextInt());
            remainingFiles.addAll(files);
            remainingStores.addAll(stores);
        }
        long remainingBytes = SLICE_BYTES;
        while (remainingBytes > 0 && !remainingFiles.isEmpty()) {
            remainingBytes -= scrubFile(remainingFiles.getFirst(), remainingBytes);
        }
        if (remainingBytes > 0) {
            scrubStore(remainingStores.getFirst(), (int) remainingBytes);
        }
        nextSliceNanos = System.nanoTime() + (remainingStores.isEmpty() ? PASS_INTERVAL_NANOS : SLICE_INTERVAL_NANOS);
    }

    private void scrubStore(BaseStore store, int maxBytes) throws IOException {
        byte[] nextKey = store.scrub(storeCursor, maxBytes);
        storeCursor = nextKey == null ? new byte[0] : nextKey;
        if (nextKey == null) {
            remainingStores.removeFirst();
        }
    }

    private long scrubFile(MappedFile file, long maxBytes) {
        long byteCount = Math.min(maxBytes, file.getBodyBytes() - position);
        try {
            file.scrub(position, position + byteCount);
        } catch (IllegalStateException error) {
            // A file that a merge has replaced was verified by that merge.
            if (file.isOpen()) {
                throw error;
            }
            MappedFile.clearUnmapInterrupt();
        }
        position += byteCount;
        if (position == file.getBodyBytes() || !file.isOpen()) {

            remainingFiles.removeFirst();
            position = 0;
        }
        return byteCount;
    }
}
