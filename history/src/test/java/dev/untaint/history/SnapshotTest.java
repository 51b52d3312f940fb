package dev.untaint.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.history.StreamPage;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.Value;
import dev.untaint.core.store.InMemoryStore;
import dev.untaint.core.store.Mutation;
import dev.untaint.core.store.StoreLayout;
import dev.untaint.core.store.StoredField;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotTest {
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
    void discardedStreamReturnsTheSpaceOfItsSnapshot() throws IOException {
        try (SegmentHistory history = openHistory();
                BaseStore store = new BaseStore(directory.resolve("store"), _ -> {})) {
            writeAllKeys(history, 0, 1);
            long firstEndOffset = history.getEndOffset();
            history.append(1, 1, RandomRecords.encodeRecords(List.of(new StreamRecord.Activation(1, 1))), 0);
            writeAllKeys(history, 1, 2);
            var reader = (SegmentReader) history.createReader();
            store.write(MutationBatch.read(reader, 0, firstEndOffset));
            store.writeCheckpoint(Files.createDirectory(directory.resolve("checkpoint")));
            long diskBytes = store.getDiskBytes();

            store.setDiscardedStreams(Set.of(0));
            store.deleteDiscardedStreams();
            store.write(MutationBatch.read(reader, firstEndOffset, history.getEndOffset()));

            assertThat(store.getDiskBytes()).isLessThan(diskBytes / 2);
            assertThat(store.readPage(0, null, PAGE_BYTES).keys()).isEmpty();
            assertThat(store.readPage(1, null, PAGE_BYTES).keys()).isNotEmpty();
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

    /** Entries live for up to several batches, and their ids mostly increase. Each round has a new process. */
    @Test
    void deletionsReachEntriesOfEarlierBatchesAndProcesses() throws IOException {
        var random = new SplittableRandom(1);
        var expected = new InMemoryStore();
        List<Long> liveIds = new ArrayList<>();
        Path checkpoint = null;
        long position = 0;
        for (int round = 0; round < 3; round++) {
            try (SegmentHistory history = SegmentHistory.open(
                    directory.resolve("work" + round),
                    checkpoint,
                    () -> RandomRecords.TOPOLOGY,
                    HistoryPair.SMALL_FILES,
                    FileRepairer.NONE,
                    _ -> {})) {
                for (int count = 0; count < 20_000; count++) {
                    StreamRecord record;
                    if (liveIds.size() > random.nextInt(1_000)) {
                        record = new StreamRecord.EffectExecuted(liveIds.remove(random.nextInt(liveIds.size())));
                    } else {
                        liveIds.add(position + random.nextInt(100));
                        record = new StreamRecord.EffectAttempted(liveIds.getLast());
                    }
                    history.append(0, ++position, RandomRecords.encodeRecords(List.of(record)), 0);
                    List<Mutation> mutations = new ArrayList<>();
                    StoreLayout.forEachMutation(position, record, mutations::add);
                    expected.write(mutations, position);
                }
                history.awaitSnapshots();
                StoreRebuild rebuild = new StoreRebuild(history, 0, PAGE_BYTES);
                assertThat(HistoryPair.formatStore(rebuild.finish())).isEqualTo(HistoryPair.formatStore(expected));
                assertThat(rebuild.entryCount).isPositive();
                checkpoint = Files.createDirectory(directory.resolve("checkpoint" + round));
                history.captureCheckpoint().writeTo(checkpoint);
            }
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
