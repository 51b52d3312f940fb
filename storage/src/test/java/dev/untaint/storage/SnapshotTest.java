package dev.untaint.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.codec.Codecs;
import dev.untaint.model.record.StreamPage;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.store.InMemoryStore;
import dev.untaint.model.store.StoreLayout;
import dev.untaint.model.store.StoredField;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class SnapshotTest {
    /** The stored formats of 0.2.0. */
    private record Progress(int layoutVersion, long foldedOffset) {}

    private record SnapshotManifest(List<Manifest.BaseFile> files) {}

    private static final int KEY_COUNT = 1_000;
    private static final int PAGE_BYTES = 2_000;

    @TempDir
    Path directory;

    @Test
    void rebuildFollowsTheStateAndNotTheHistory() throws IOException {
        try (SegmentHistory history = openHistory()) {
            writeAllKeys(history, 0, 100);
            StoreRebuild rebuild = new StoreRebuild(history, 0, PAGE_BYTES);
            assertValues(rebuild.finish(), 99);
            assertThat(rebuild.entryCount + rebuild.recordCount).isLessThan(2L * KEY_COUNT);
        }
    }

    @Test
    void storeIsReplacedOnlyIfItIsFarBehind() throws IOException {
        try (SegmentHistory history = openHistory()) {
            writeAllKeys(history, 0, 10);
            StoreRebuild rebuild = new StoreRebuild(history, 0, PAGE_BYTES);
            rebuild.finish();
            rebuild.entryCount = 0;
            writeAllKeys(history, 10, 11);
            assertValues(rebuild.finish(), 10);
            assertThat(rebuild.entryCount).isZero();

            rebuild.recordCount = 0;
            writeAllKeys(history, 11, 50);
            assertValues(rebuild.finish(), 49);
            assertThat(rebuild.recordCount).isLessThan(KEY_COUNT);
        }
    }

    @Test
    void cursorReadsOneKey() throws IOException {
        try (SegmentHistory history = openHistory()) {
            writeAllKeys(history, 0, 5);
            var page = (StreamPage.Base) history.fetchLatest(0, 0, StoreLayout.createKeyPrefix("key-0"), 1);
            assertThat(page.keys()).containsExactly(StoreLayout.createFieldKey("key-0", "field"));
            assertThat(StoredField.decode(page.values().getFirst()).value())
                    .isEqualTo(new Value.Int((page.basePosition() - 1) / KEY_COUNT));
        }
    }

    @Test
    void pagesOfDifferentPositionsGiveTheRightStore() throws IOException {
        try (HistoryPair pair = new HistoryPair(directory, 1, HistoryPair.SMALL_FILES)) {
            pair.appendRecords(5_000);
            StoreRebuild rebuild = new StoreRebuild(pair.actual, 0, PAGE_BYTES);
            for (int round = 0; round < 8; round++) {
                pair.actual.awaitSnapshots();
                rebuild.fetchPage();
                pair.appendRecords(300);
            }
            assertThat(rebuild.recordCount).isZero();
            assertThat(HistoryPair.formatStore(rebuild.finish()))
                    .isEqualTo(HistoryPair.rebuildStore(pair.model, 0, 200_000));
        }
    }

    @Test
    void checkpointWithoutSnapshotsGetsThemFromItsBaseStates() throws IOException {
        try (HistoryPair pair = new HistoryPair(directory, 2, HistoryPair.SMALL_FILES)) {
            HistoryPair.Snapshot checkpoint = CorruptionTest.writeCheckpointWithBase(pair);
            try (var paths = Files.newDirectoryStream(checkpoint.directory(), "history-snapshot*")) {
                for (Path path : paths) {
                    Files.delete(path);
                }
            }
            pair.reopen(checkpoint);
            pair.assertEqualStores();
            pair.appendRecords(1_000);
            pair.actual.awaitSnapshots();
            pair.reopen(pair.writeCheckpoint(() -> {}));
            pair.assertEqualStores();
        }
    }

    @Test
    void snapshotsWithoutPairingEntriesAreFoldedAgain() throws IOException, RocksDBException {
        try (HistoryPair pair = new HistoryPair(directory, 3, HistoryPair.SMALL_FILES)) {
            pair.appendRecords(3_000);
            HistoryPair.Snapshot checkpoint = pair.writeCheckpoint(() -> {});
            writeEmptyUnpairedSnapshots(checkpoint.directory(), pair.actual.getEndOffset());

            pair.reopen(checkpoint);

            pair.assertEqualStores();
            pair.actual.awaitSnapshots();
            assertThat(pair.actual.fetchLatest(0, 0, null, PAGE_BYTES)).isInstanceOf(StreamPage.Base.class);
            pair.reopen(pair.writeCheckpoint(() -> {}));
            pair.assertEqualStores();
        }
    }

    /** Replaces the snapshots of a checkpoint with ones that claim all records, and have no entry. */
    private void writeEmptyUnpairedSnapshots(Path checkpointDirectory, long foldedOffset)
            throws IOException, RocksDBException {
        try (var paths = Files.newDirectoryStream(checkpointDirectory, "history-snapshot*")) {
            for (Path path : paths) {
                Files.delete(path);
            }
        }
        Path databaseDirectory = directory.resolve("unpaired");
        try (Options options = BaseStoreOptions.create();
                RocksDB database = RocksDB.open(options, databaseDirectory.toString())) {
            var progress = new Progress(StoreLayout.UNPAIRED_FORMAT_VERSION, foldedOffset);
            database.put(new byte[] {(byte) 255}, Codecs.get(Progress.class).encode(progress));
        }
        var files = BaseFiles.moveToCheckpoint(databaseDirectory, checkpointDirectory, Snapshotter.STORE_NAME);
        byte[] body = Codecs.get(SnapshotManifest.class).encode(new SnapshotManifest(files));
        try (FileOutput output = new FileOutput(checkpointDirectory.resolve("history-snapshots-manifest"))) {
            output.write(0, body, body.length);
            output.finish();
        }
    }

    private SegmentHistory openHistory() throws IOException {
        return SegmentHistory.open(
                directory, null, () -> RandomRecords.TOPOLOGY, HistoryPair.SMALL_FILES, FileRepairer.NONE, _ -> {});
    }

    /** In each round, sets each key's field to the round's number. */
    private static void writeAllKeys(SegmentHistory history, int firstRound, int endRound) throws IOException {
        for (int round = firstRound; round < endRound; round++) {
            var change = new StreamRecord.FieldChange("field", Value.ABSENT, new Value.Int(round));
            List<StreamRecord.Compensated> records = IntStream.range(0, KEY_COUNT)
                    .mapToObj(key -> new StreamRecord.Compensated(1, "key-" + key, List.of(change), 0))
                    .toList();
            history.append(0, 1 + (long) round * KEY_COUNT, RandomRecords.encodeRecords(records), 0);
        }
        history.awaitSnapshots();
    }

    private static void assertValues(InMemoryStore store, long round) {
        for (int key = 0; key < KEY_COUNT; key++) {
            assertThat(StoreLayout.readField(store, "key-" + key, "field"))
                    .isEqualTo(new StoredField(1 + round * KEY_COUNT + key, new Value.Int(round)));
        }
    }
}
