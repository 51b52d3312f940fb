package dev.untaint.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.history.RecordIndexer;
import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.codec.MalformedDataException;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Terms;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.record.Value;
import dev.untaint.model.store.Mutation;
import dev.untaint.model.store.StoreLayout;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** If a golden value here changes, existing histories become unreadable: the format needs a new version. */
class RecordFormatTest {
    private static final long TIME_MILLIS = Ids.START_MILLIS + 1_000;
    private static final long ID = Ids.create(TIME_MILLIS, 1, false, 2);
    private static final TraceId TRACE_ID = new TraceId(3, 4);
    private static final StreamRecord.Step STEP = new StreamRecord.Step(
            new RequestInfo(ID, ID - 1, "ann", TRACE_ID),
            "1",
            "k",
            "h",
            TIME_MILLIS + 2,
            1,
            List.of(
                    new Op.Get("a", 7),
                    new Op.Put("a", Value.ABSENT, new Value.Bytes(new byte[] {9})),
                    new Op.GetAll(),
                    new Op.AtLeast("b", -1, true),
                    new Op.Add("b", new Value.Int(5), 6),
                    new Op.Apply("c", new Value.Int(1), "max", new Value.Int(2), new Value.Int(2)),
                    new Op.Send(ID + 1, "s", "l", "g", new byte[] {8}, 10),
                    new Op.Emit(ID + 2, "e", new byte[0], 0)),
            new byte[] {1},
            TIME_MILLIS,
            Outcome.OK);
    private static final StreamRecord COMPENSATED = new StreamRecord.Compensated(
            1, "k", List.of(new StreamRecord.FieldChange("b", new Value.Int(11), new Value.Int(5))), 1);

    @Test
    void recordsHaveTheirGoldenEncoding() {
        assertThat(HexFormat.of().formatHex(StreamRecord.CODEC.encode(STEP)))
                .isEqualTo(
                        "9f020400f401000000020300000000000000040000000000000004040103616e6e0131016b0168010108000161078b"
                                + "010901120162011c0a0c55016302036d617801040406020173016c016701080a070401650000");
        assertThat(HexFormat.of().formatHex(StreamRecord.CODEC.encode(COMPENSATED)))
                .isEqualTo("070101016b01530162160a");
    }

    @Test
    void operationWithTheStoredOrderHasAFlagInTheTypeOfItsArgument() {
        var apply = new Op.Apply("c", new Value.Int(1), "max", new Value.Int(2), new Value.Int(2), true);
        var step = new StreamRecord.Step(STEP.request(), "1", "k", "h", TIME_MILLIS, 1, List.of(apply), null, 0, null);

        byte[] bytes = StreamRecord.CODEC.encode(step);

        assertThat(HexFormat.of().formatHex(bytes)).endsWith("55016302036d6178050404");
        assertThat(((StreamRecord.Step) StreamRecord.CODEC.decode(bytes)).ops()).containsExactly(apply);
    }

    @Test
    void filesHaveTheirGoldenContent(@TempDir Path directory) throws Exception {
        Path checkpoint = Files.createDirectory(directory.resolve("checkpoint"));
        try (SegmentHistory history =
                SegmentHistory.open(directory.resolve("work"), null, () -> RandomRecords.TOPOLOGY, true, _ -> {})) {
            RandomRecords records = new RandomRecords(1);
            for (int position = 1; position <= 500; position++) {
                byte[] bytes = RandomRecords.encodeRecords(List.of(records.createRecord()));
                history.append(300, position, bytes, records.getTimeMillis());
            }
            history.captureCheckpoint().writeTo(checkpoint);
        }
        Files.delete(checkpoint.resolve("history-snapshots-manifest"));
        assertThat(digestFiles(checkpoint))
                .isEqualTo("f1cffc33f62cad57c26f268318a2ed4962eb2adba5c83d7304ca73876addfce4");
        Version1Runs.convertCheckpoint(checkpoint);
        assertThat(digestFiles(checkpoint))
                .isEqualTo("2760f3721b082203841c62834df33810dc405715092c20eca4c865b9c01420e7");
        Version1Files.convertCheckpoint(checkpoint);
        assertThat(digestFiles(checkpoint))
                .isEqualTo("52ffb9e95c936829f7b9c371f7efe496de5119d393d8868bd83e2b5eae2df592");
    }

    private static String digestFiles(Path checkpoint) throws Exception {
        MessageDigest digest = MessageDigest.getInstance("SHA-256");
        try (Stream<Path> paths = Files.list(checkpoint)) {
            for (Path path : paths.sorted().toList()) {
                digest.update(path.getFileName().toString().getBytes(StandardCharsets.UTF_8));
                digest.update(Files.readAllBytes(path));
            }
        }
        return HexFormat.of().formatHex(digest.digest());
    }

    @Test
    void stepIsListedUnderEachOfItsTerms() {
        assertThat(listTerms(STEP))
                .containsExactlyInAnyOrder(
                        Map.entry(Index.REQUEST, Terms.ofRequest(ID)),
                        Map.entry(Index.REQUEST, Terms.ofRequest(ID + 1)),
                        Map.entry(Index.PRINCIPAL, Terms.ofPrincipal("ann")),
                        Map.entry(Index.TRACE, Terms.ofTrace(TRACE_ID)),
                        Map.entry(Index.KEY, Terms.ofKey("ledger", "k")),
                        Map.entry(Index.KEY_SCAN, Terms.ofKey("ledger", "k")),
                        Map.entry(Index.FIELD, Terms.ofField("ledger", "k", "a")),
                        Map.entry(Index.FIELD, Terms.ofField("ledger", "k", "b")),
                        Map.entry(Index.FIELD, Terms.ofField("ledger", "k", "c")));
    }

    @Test
    void compensationIsListedUnderItsRepairKeyAndFields() {
        assertThat(listTerms(COMPENSATED))
                .containsExactlyInAnyOrder(
                        Map.entry(Index.REPAIR, Terms.ofRepair(1)),
                        Map.entry(Index.KEY, Terms.ofKey("ledger", "k")),
                        Map.entry(Index.FIELD, Terms.ofField("ledger", "k", "b")));
    }

    @Test
    void recordsSurviveARoundTripAndOnlyWritesChangeTheStore() {
        RandomRecords records = new RandomRecords(2);
        RecordIndexer indexer = new RecordIndexer(() -> RandomRecords.TOPOLOGY);
        Codec<StreamRecord> derived = Codecs.get(StreamRecord.class);
        for (int round = 0; round < 5_000; round++) {
            StreamRecord record = records.createRecord();
            byte[] bytes = StreamRecord.CODEC.encode(record);
            assertThat(derived.encode(StreamRecord.CODEC.decode(bytes))).isEqualTo(derived.encode(record));
            List<Mutation> mutations = new ArrayList<>();
            StoreLayout.forEachMutation(1, record, mutations::add);
            indexer.listTerms(0, new RecordView().wrap(bytes, 0, bytes.length));
            assertThat(indexer.isWrite()).isEqualTo(!mutations.isEmpty());
        }
    }

    @Test
    void validationRejectsEveryAppendThatCannotBeApplied() {
        RandomRecords records = new RandomRecords(3);
        Random random = new Random(3);
        int rejectedCount = 0;
        for (int round = 0; round < 20_000; round++) {
            byte[] bytes = RandomRecords.encodeRecords(List.of(records.createRecord()));
            bytes[random.nextInt(Math.min(bytes.length, 100))] = (byte) random.nextInt();
            try {
                RecordView.validateRecords(bytes, 1);
            } catch (MalformedDataException error) {
                rejectedCount++;
                continue;
            }
            StreamRecord record = StreamRecord.CODEC.decode(new ByteReader(bytes).readBytes());
            StoreLayout.forEachMutation(1, record, _ -> {});
            listTerms(record);
        }
        assertThat(rejectedCount).isBetween(2_000, 18_000);
    }

    @Test
    void validationRejectsAWrongCountAndEveryTruncation() {
        byte[] bytes = RandomRecords.encodeRecords(List.of(STEP, COMPENSATED));
        RecordView.validateRecords(bytes, 2);
        assertThatThrownBy(() -> RecordView.validateRecords(bytes, 1)).isInstanceOf(MalformedDataException.class);
        byte[] step = StreamRecord.CODEC.encode(STEP);
        for (int length = 0; length < step.length; length++) {
            byte[] truncated = Arrays.copyOf(step, length);
            assertThatThrownBy(() -> StreamRecord.CODEC.decode(truncated)).isInstanceOf(MalformedDataException.class);
        }
    }

    private static List<Map.Entry<Index, Long>> listTerms(StreamRecord record) {
        RecordIndexer indexer = new RecordIndexer(() -> RandomRecords.TOPOLOGY);
        byte[] bytes = StreamRecord.CODEC.encode(record);
        indexer.listTerms(1, new RecordView().wrap(bytes, 0, bytes.length));
        return IntStream.range(0, indexer.getTermCount())
                .mapToObj(index -> Map.entry(Index.values()[indexer.getIndexOrdinal(index)], indexer.getTerm(index)))
                .toList();
    }
}
