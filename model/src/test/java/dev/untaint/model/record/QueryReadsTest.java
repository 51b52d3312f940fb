package dev.untaint.model.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.untaint.model.codec.MalformedDataException;
import dev.untaint.model.id.Ids;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class QueryReadsTest {
    @Test
    void batchRoundTripsInUnderFifteenBytesPerRead() {
        Random random = new Random(3);
        List<List<Op>> shapes = List.of(
                List.of(new Op.Get("price", 0), new Op.Get("title", 0)),
                List.of(new Op.GetAll()),
                List.of(new Op.AtLeast("stock", 1, true)));
        List<QueryRead> reads = IntStream.range(0, 2_000)
                .mapToObj(index -> new QueryRead(
                        Ids.create(
                                Ids.START_MILLIS + 1_000_000 + index / 4 + random.nextInt(3),
                                random.nextInt(8),
                                true,
                                random.nextInt(16)),
                        "buyer-" + random.nextInt(1_000_000),
                        index / 1_500,
                        "listing-" + random.nextInt(1_000_000),
                        5_000_000 + index / 4,
                        shapes.get(random.nextInt(shapes.size()))))
                .toList();
        byte[] encoded = QueryReads.encode(reads);
        assertThat(QueryReads.decode(encoded)).isEqualTo(reads);
        assertThat(encoded.length).isLessThan(15 * reads.size());
    }

    @Test
    void truncatedBatchIsRejected() {
        byte[] encoded = QueryReads.encode(List.of(new QueryRead(1, "", 0, "k", 0, List.of())));
        for (int length = 0; length < encoded.length; length++) {
            byte[] truncated = Arrays.copyOf(encoded, length);
            assertThatThrownBy(() -> QueryReads.decode(truncated)).isInstanceOf(MalformedDataException.class);
        }
    }
}
