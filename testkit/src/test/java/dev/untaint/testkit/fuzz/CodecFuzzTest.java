package dev.untaint.testkit.fuzz;

import static dev.untaint.testkit.fuzz.Fuzzer.fuzzDecoder;
import static dev.untaint.testkit.fuzz.Fuzzer.isRefused;
import static dev.untaint.testkit.fuzz.RandomValues.createStreamRecord;
import static dev.untaint.testkit.fuzz.RandomValues.createValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.github.luben.zstd.Zstd;
import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.MalformedDataException;
import dev.untaint.model.record.QueryRead;
import dev.untaint.model.record.QueryReads;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.protocol.message.Message;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The decoders of messages, records and query batches throw only {@link MalformedDataException}. */
class CodecFuzzTest {
    @Test
    void decodesMessages() {
        fuzzDecoder(
                random -> Message.CODEC.encode(createValue(Message.class, random)),
                Message.CODEC::decode,
                MalformedDataException.class);
    }

    @Test
    void decodesRecords() {
        fuzzDecoder(
                random -> StreamRecord.CODEC.encode(createStreamRecord(random)),
                StreamRecord.CODEC::decode,
                MalformedDataException.class);
    }

    @Test
    void decodesEveryRecordThatPassesValidation() {
        fuzzDecoder(
                random -> RandomValues.encodeRecords(createStreamRecord(random)),
                input -> {
                    RecordView.validateRecords(input, 1);
                    assertThatNoException()
                            .isThrownBy(() -> StreamRecord.CODEC.decode(new ByteReader(input).readBytes()));
                },
                MalformedDataException.class);
    }

    @Test
    void decodesQueryBatches() {
        fuzzDecoder(CodecFuzzTest::createBatch, QueryReads::decode, MalformedDataException.class);
    }

    @Test
    void decodesTheColumnsOfQueryBatches() {
        fuzzDecoder(
                random -> Zstd.decompress(createBatch(random)),
                columns -> QueryReads.decode(Zstd.compress(columns, 1)),
                MalformedDataException.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {2 << 20, 60 << 20})
    void refusesABatchThatExpandsBeyondItsLimit(int contentBytes) {
        byte[] content = new byte[contentBytes];
        content[0] = 1; // The format version, before a valid count of 0.
        byte[] frame = Zstd.compress(content, 1);

        assertThat(frame.length).isLessThan(4_000);
        assertThat(isRefused(QueryReads::decode, frame, MalformedDataException.class))
                .isTrue();
    }

    @Test
    void refusesABatchWithTooManyReads() {
        var read = new QueryRead(1, "", 0, "", 0, List.of());
        byte[] frame = QueryReads.encode(Collections.nCopies(100_000, read));

        assertThat(isRefused(QueryReads::decode, frame, MalformedDataException.class))
                .isTrue();
    }

    @Test
    void decodesALargeBatchThatCompressesBeyondTheLimit() {
        List<QueryRead> reads = IntStream.range(0, 8_192)
                .mapToObj(index -> new QueryRead(index, "user", 0, "k".repeat(1_000) + index, 0, List.of()))
                .toList();

        assertThat(QueryReads.decode(QueryReads.encode(reads))).isEqualTo(reads);
    }

    @Test
    void refusesAShardsMessageWithTooManyElements() {
        byte[] message = Message.CODEC.encode(new CallMessage.Confirm(new long[2 << 20], true));

        assertThat(isRefused(
                        input -> Message.CODEC.decode(input, Message.MAX_ELEMENTS_FROM_SHARD),
                        message,
                        MalformedDataException.class))
                .isTrue();
    }

    private static byte[] createBatch(RandomGenerator random) {
        return QueryReads.encode(Stream.generate(() -> createValue(QueryRead.class, random))
                .limit(random.nextInt(6))
                .toList());
    }
}
