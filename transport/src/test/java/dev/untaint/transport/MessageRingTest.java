package dev.untaint.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MessageRingTest {
    private final MemorySegment segment = Arena.ofAuto().allocate(MessageRing.SEGMENT_BYTES, Long.BYTES);
    private final MessageRing writer = new MessageRing(segment);
    private final MessageRing reader = new MessageRing(segment);

    @ParameterizedTest
    @ValueSource(ints = {8, 300, MessageRing.MAX_MESSAGE_BYTES})
    void behavesAsBoundedQueue(int maxLength) {
        SplittableRandom random = new SplittableRandom(maxLength);
        ArrayDeque<byte[]> expected = new ArrayDeque<>();
        int refusedCount = 0;
        for (int round = 0; round < 20_000; round++) {
            if (random.nextInt(5) < (round / 10_000 == 0 ? 4 : 2)) {
                byte[] message = new byte[1 + random.nextInt(maxLength)];
                random.nextBytes(message);
                if (writer.tryWrite(message, message.length)) {
                    expected.add(message);
                } else {
                    refusedCount++;
                    assertThat(expected).isNotEmpty();
                }
            } else {
                assertThat(reader.read()).isEqualTo(expected.poll());
            }
        }
        assertThat(refusedCount).isPositive();
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, -2, MessageRing.MAX_MESSAGE_BYTES + 1, Integer.MAX_VALUE})
    void rejectsInvalidLength(int length) {
        segment.set(ValueLayout.JAVA_INT, 0, length);

        assertThatThrownBy(reader::read).isInstanceOf(ProtocolViolationException.class);
    }

    @Test
    void asksOneWriterToWakeBlockedReader() {
        ReadyFlags flags = new ReadyFlags(segment);
        assertThat(flags.markReady(65)).isFalse();
        assertThat(flags.prepareToBlock()).isFalse();
        assertThat(flags.takeWord(1)).isEqualTo(0b10);

        assertThat(flags.prepareToBlock()).isTrue();
        assertThat(flags.markReady(0)).isTrue();
        assertThat(flags.markReady(2)).isFalse();
        assertThat(flags.takeWord(0)).isEqualTo(0b101);
    }
}
