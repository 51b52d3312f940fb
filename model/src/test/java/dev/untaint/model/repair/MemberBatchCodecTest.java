package dev.untaint.model.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.id.Ids;
import java.util.HexFormat;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemberBatchCodecTest {
    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 5_000})
    void decodesArbitraryIdsAndCausesOfBothFormats(int size) {
        long[] ids = random.longs(size).sorted().toArray();
        long[] frequentCauses = LongStream.concat(LongStream.of(0, 6, -1, Long.MIN_VALUE), random.longs(400))
                .toArray();
        long[] causes = LongStream.generate(() -> random.nextBoolean()
                        ? random.nextLong()
                        : frequentCauses[random.nextInt(frequentCauses.length)])
                .limit(size)
                .toArray();
        ByteWriter schema10 = new ByteWriter();
        Codecs.get(long[].class).write(schema10, ids);
        Codecs.get(long[].class).write(schema10, causes);

        for (byte[] bytes :
                new byte[][] {MemberBatch.CODEC.encode(new MemberBatch(ids, causes)), schema10.toByteArray()}) {
            MemberBatch decoded = MemberBatch.CODEC.decode(bytes);
            assertThat(decoded.ids()).isEqualTo(ids);
            assertThat(decoded.causes()).isEqualTo(causes);
        }
    }

    @Test
    void keepsItsStoredBytes() {
        long cause = Ids.create(Ids.START_MILLIS + 10, 1, false, 0);
        long[] ids = {Ids.create(Ids.START_MILLIS + 12, 2, false, 0), Ids.create(Ids.START_MILLIS + 13, 3, false, 5)};

        assertThat(HexFormat.of().formatHex(MemberBatch.CODEC.encode(MemberBatch.create(ids, cause))))
                .isEqualTo("00026002ff0f010e030570");
    }

    @Test
    void needsFourBytesForEachReaderOfAHotField() {
        long[] ids = LongStream.range(0, MemberBatch.MAX_SIZE)
                .map(index -> Ids.create(Ids.START_MILLIS + 1_000 * index, random.nextInt(48), false, 0))
                .toArray();

        assertThat(MemberBatch.CODEC.encode(MemberBatch.create(ids, ids[0]))).hasSizeLessThan(4 * ids.length + 16);
    }
}
