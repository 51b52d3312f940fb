package dev.untaint.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EntryCodecTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void commandsOfAnySizeSurviveInOrderInBoundedEntries(long seed) {
        Random random = new Random(seed);
        EntryEncoder encoder = new EntryEncoder(7);
        List<ByteBuffer> expected = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            int sizeBytes = random.nextInt(5) == 0
                    ? EntryEncoder.MAX_PAYLOAD_BYTES - 6 + random.nextInt(8)
                    : random.nextInt(1 << random.nextInt(23));
            byte[] command = new byte[sizeBytes];
            random.nextBytes(command);
            expected.add(ByteBuffer.wrap(command));
            encoder.addCommand(command);
        }

        EntryDecoder decoder = new EntryDecoder();
        List<ByteBuffer> actual = new ArrayList<>();
        while (encoder.getQueuedBytes() > 0) {
            ByteString entry = encoder.encodeNextEntry();
            assertThat(entry.size()).isLessThanOrEqualTo(EntryEncoder.HEADER_BYTES + EntryEncoder.MAX_PAYLOAD_BYTES);
            List<byte[]> commands = decoder.decodeEntry(entry);
            assertThat(decoder.isAtCommandBoundary()).isEqualTo(!commands.isEmpty());
            commands.forEach(command -> actual.add(ByteBuffer.wrap(command)));
        }

        assertThat(actual).isEqualTo(expected);
    }

    @Test
    void commandLeftIncompleteByAnEarlierTermIsDropped() {
        EntryEncoder earlier = new EntryEncoder(1);
        earlier.addCommand(new byte[2 * EntryEncoder.MAX_PAYLOAD_BYTES]);
        EntryEncoder later = new EntryEncoder(2);
        later.addCommand(new byte[] {42});
        EntryDecoder decoder = new EntryDecoder();

        assertThat(decoder.decodeEntry(earlier.encodeNextEntry())).isEmpty();
        decoder.dropIncompleteCommand();
        assertThat(decoder.decodeEntry(later.encodeNextEntry())).containsExactly(new byte[] {42});
    }
}
