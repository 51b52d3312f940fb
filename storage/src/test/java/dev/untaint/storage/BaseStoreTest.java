package dev.untaint.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BaseStoreTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    /** With a store name of this length, the name of RocksDB's temporary checkpoint directory exceeds 255 bytes. */
    private static final int NAME_LENGTH = 244;

    /** The checkpoint fails, and its failure listener then blocks it, as a long compaction would. */
    @Test
    void servesReadsWhileACheckpointWaits(@TempDir Path directory) throws Exception {
        var blocked = new CompletableFuture<Boolean>();
        var released = new CompletableFuture<Boolean>();
        try (HistoryPair pair = new HistoryPair(directory, 1, HistoryPair.SMALL_FILES);
                BaseStore store = new BaseStore(directory.resolve("b".repeat(NAME_LENGTH)), _ -> {
                    blocked.complete(true);
                    released.join();
                })) {
            Path source = CorruptionTest.writeCheckpointWithBase(pair).directory();
            store.restore(source, BaseStore.BASE_NAME, Manifest.read(source).baseFiles());
            long position = store.getBasePosition(0);
            var checkpoint = new FutureTask<>(() -> store.writeCheckpoint(directory));
            var read = new FutureTask<>(() -> {
                store.readPage(0, null, 1_000);
                store.estimateStreamBytes(0);
                return store.getBasePosition(0);
            });

            Thread.ofPlatform().start(checkpoint);
            try {
                assertThat(blocked).succeedsWithin(TIMEOUT);
                Thread.ofPlatform().start(read);
                assertThat(read).succeedsWithin(TIMEOUT).isEqualTo(position);
            } finally {
                released.complete(true);
            }
            assertThatThrownBy(checkpoint::get).hasCauseInstanceOf(IOException.class);
        }
    }
}
