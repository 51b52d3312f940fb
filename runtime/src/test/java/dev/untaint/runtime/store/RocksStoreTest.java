package dev.untaint.runtime.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.untaint.model.store.CorruptStoreException;
import dev.untaint.model.store.FailedStoreException;
import dev.untaint.model.store.InMemoryStore;
import dev.untaint.model.store.Mutation;
import dev.untaint.model.store.Store;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RocksStoreTest {
    private static final byte[] KEY = {'F', 1};
    private static final byte[] VALUE = "a value that is stored".getBytes(StandardCharsets.UTF_8);

    @TempDir
    Path directory;

    @Test
    void agreesWithTheInMemoryStoreAcrossRestarts() {
        SplittableRandom random = new SplittableRandom(1);
        Store expected = new InMemoryStore();
        for (int restart = 0; restart < 3; restart++) {
            try (RocksStore store = open()) {
                for (int round = 0; round < 200; round++) {
                    byte[] prefix = createKey(random, random.nextInt(3));
                    assertThat(scan(store, prefix)).isEqualTo(scan(expected, prefix));
                    assertThat(store.get(prefix)).isEqualTo(expected.get(prefix));
                    List<byte[]> keys = Stream.generate(() -> createKey(random, 1 + random.nextInt(3)))
                            .limit(random.nextInt(12))
                            .toList();
                    assertThat(store.getAll(keys).toArray())
                            .isEqualTo(expected.getAll(keys).toArray());
                    assertThat(store.getAppliedPosition()).isEqualTo(expected.getAppliedPosition());

                    List<Mutation> mutations = Stream.generate(() -> new Mutation(
                                    createKey(random, 1 + random.nextInt(3)),
                                    random.nextBoolean() ? null : createKey(random, random.nextInt(4))))
                            .limit(5)
                            .toList();
                    long position = random.nextLong();
                    store.write(mutations, position);
                    expected.write(mutations, position);
                }
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"other-cluster,1", "cluster,2"})
    void setsForeignStoreAside(String clusterId, int shardId) throws IOException {
        writeEntry();

        try (RocksStore store = new RocksStore(directory.resolve("store"), clusterId, shardId)) {
            assertEmptyAndWritable(store);
        }
        try (Stream<Path> copies = Files.list(directory.resolve("set-aside"));
                RocksStore copy =
                        new RocksStore(copies.findFirst().orElseThrow().resolve("store"), "cluster", 1)) {
            assertThat(copy.get(KEY)).isEqualTo(VALUE);
        }
    }

    @Test
    void receiptSurvivesAWipeAndIsIgnoredIfCorruptOrForeign() throws IOException {
        try (RocksStore store = open()) {
            store.saveReceipt(VALUE, true);
            assertEmptyAndWritable(store);
            store.wipe();
        }
        try (RocksStore store = open()) {
            assertThat(store.readReceipt()).isEqualTo(VALUE);
            flipBit("receipt", 20);
            assertThat(store.readReceipt()).isNull();
            store.saveReceipt(VALUE, false);
        }
        try (RocksStore store = new RocksStore(directory.resolve("store"), "cluster", 2)) {
            assertThat(store.readReceipt()).isNull();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"CURRENT", "MANIFEST", ".sst"})
    void discardsStoreWithDamagedFile(String namePart) throws IOException {
        writeEntry();
        flipBit(namePart, 10);

        try (RocksStore store = open()) {
            assertEmptyAndWritable(store);
        }
    }

    @Test
    void reportsCorruptionFoundWhileServingAndRecoversByWipe() throws IOException {
        byte[] largeValue = new byte[100_000];
        new SplittableRandom(1).nextBytes(largeValue);
        byte[] laterKey = {'G'};
        try (RocksStore store = open()) {
            store.write(
                    List.of(new Mutation(KEY, Arrays.copyOf(largeValue, 10_000)), new Mutation(laterKey, largeValue)),
                    7);
        }
        flipBit(".sst", 50_000);

        try (RocksStore store = open()) {
            assertThat(store.getAppliedPosition()).isEqualTo(7);
            assertThatThrownBy(() -> store.get(laterKey)).isInstanceOf(CorruptStoreException.class);
            assertThatThrownBy(() -> scan(store, laterKey)).isInstanceOf(CorruptStoreException.class);
            assertThatThrownBy(() -> store.getAll(List.of(KEY, laterKey))).isInstanceOf(CorruptStoreException.class);
            store.wipe();
            assertEmptyAndWritable(store);
        }
    }

    @Test
    void ioErrorAtTheOpenDeletesNothing() throws IOException {
        writeEntry();
        Path lock = directory.resolve("store/LOCK");
        Files.delete(lock);
        Files.createDirectory(lock);
        try (RocksStore store = open()) {
            assertThatThrownBy(store::getAppliedPosition).isInstanceOf(FailedStoreException.class);
            assertThatThrownBy(() -> store.write(List.of(), 8)).isInstanceOf(FailedStoreException.class);
            assertThatThrownBy(store::reopen).isInstanceOf(UncheckedIOException.class);
            Files.delete(lock);
            store.reopen();
            assertThat(store.getAppliedPosition()).isEqualTo(7);
            assertThat(store.get(KEY)).isEqualTo(VALUE);
        }
    }

    @Test
    void failedFlushStopsTheStoreUntilItIsReopened() throws IOException {
        writeEntry();
        try (RocksStore store = open()) {
            // RocksDB writes from native code, so the names of its next table files are taken.
            List<Path> takenNames = new ArrayList<>();
            for (int number = 0; number < 100; number++) {
                Path file = directory.resolve("store/%06d.sst".formatted(number));
                if (Files.notExists(file)) {
                    takenNames.add(Files.createDirectory(file));
                }
            }
            assertThatThrownBy(() -> {
                        for (int position = 8; position < 200; position++) {
                            store.write(List.of(new Mutation(KEY, new byte[1 << 20])), position);
                        }
                    })
                    .isInstanceOf(FailedStoreException.class);
            assertThatThrownBy(() -> store.get(KEY)).isInstanceOf(FailedStoreException.class);
            for (Path path : takenNames) {
                Files.deleteIfExists(path);
            }

            store.reopen();

            assertThat(store.getAppliedPosition()).isEqualTo(7);
            assertThat(store.get(KEY)).isEqualTo(VALUE);
            store.write(List.of(), 8);
        }
    }

    @Test
    void keepsCorruptFilesUntilTheStoreIsRebuilt() throws IOException {
        writeEntry();
        flipBit("MANIFEST", 10);
        try (RocksStore store = open()) {
            store.wipe();
            assertEmptyAndWritable(store);
            assertThat(directory.resolve("store.damaged")).isDirectoryRecursivelyContaining("glob:**.sst");
            store.deleteDiscardedData();
            assertThat(directory.resolve("store.damaged")).doesNotExist();
        }
    }

    @Test
    void servesReadsDuringWipes() {
        try (RocksStore store = open()) {
            CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> {
                for (int round = 0; round < 10; round++) {
                    store.write(List.of(new Mutation(KEY, VALUE)), 1);
                    store.wipe();
                }
            });
            while (!writer.isDone()) {
                assertThat(store.get(KEY)).isIn(null, VALUE);
            }
            assertThat(writer).isCompleted();
        }
    }

    private RocksStore open() {
        return new RocksStore(directory.resolve("store"), "cluster", 1);
    }

    private void writeEntry() {
        try (RocksStore store = open()) {
            store.write(List.of(new Mutation(KEY, VALUE)), 7);
        }
    }

    private void flipBit(String namePart, int offset) throws IOException {
        try (Stream<Path> files = Files.list(directory.resolve("store"))) {
            Path file = files.filter(path -> path.getFileName().toString().contains(namePart))
                    .findFirst()
                    .orElseThrow();
            byte[] bytes = Files.readAllBytes(file);
            bytes[offset] ^= 1;
            Files.write(file, bytes);
        }
    }

    private static void assertEmptyAndWritable(Store store) {
        assertThat(store.getAppliedPosition()).isZero();
        assertThat(store.get(KEY)).isNull();
        store.write(List.of(new Mutation(KEY, VALUE)), 1);
        assertThat(store.get(KEY)).isEqualTo(VALUE);
    }

    private static byte[] createKey(RandomGenerator random, int length) {
        byte[] alphabet = {1, 2, (byte) 0x80, (byte) 0xFF};
        byte[] key = new byte[length];
        for (int index = 0; index < length; index++) {
            key[index] = alphabet[random.nextInt(alphabet.length)];
        }
        return key;
    }

    private static List<String> scan(Store store, byte[] prefix) {
        List<String> entries = new ArrayList<>();
        store.scan(
                prefix,
                (key, value) -> entries.add(Arrays.toString(key) + Arrays.toString(value)) && entries.size() < 20);
        return entries;
    }
}
