package dev.untaint.control.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.analysis.history.StreamState;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.codec.VersionedCodec;
import dev.untaint.protocol.message.CopyPage;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.protocol.message.StreamSummary;
import java.util.List;
import org.junit.jupiter.api.Test;

class StreamStateTest {
    record SummaryOfSchema8(
            long pendingSends,
            long pendingEffects,
            int epoch,
            int finishedEpoch,
            long changedFields,
            long longestHoldMillis) {}

    record StateOfSchema8(
            int shardId,
            long processId,
            long openSequence,
            long writerEpoch,
            boolean open,
            boolean released,
            long sequence,
            long endPosition,
            long idLimitMillis,
            long lastCrashMillis,
            SummaryOfSchema8 summary) {}

    @Test
    void decodesTheHandoverOfAnEarlierRelease() {
        byte[] encoded = Codecs.get(StateOfSchema8.class)
                .encode(new StateOfSchema8(
                        1, 2, 3, 4, false, true, 5, 6, 7, 8, new SummaryOfSchema8(9, 10, 11, 12, 13, 14)));

        assertThat(StreamState.decode(createHandover(encoded, 0)))
                .isEqualTo(new StreamState(
                        1, 2, 3, 4, false, true, 5, 6, 7, 8, new StreamSummary(9, 10, 11, 12, 13, 14, List.of()), 0));
    }

    @Test
    void keepsTheLastTimestampAcrossAFailureAndAHandover() {
        var append = new StreamMessage.Append(1, 1, 1, 0, new byte[0], 0, null, false, 0, 77);
        byte[] encoded = StreamState.CODEC.encode(
                StreamState.createEmpty(1).withAppend(append).withClose());

        assertThat(StreamState.decode(createHandover(encoded, VersionedCodec.SCHEMA_VERSION))
                        .timestamp())
                .isEqualTo(77);
    }

    private static CopyPage.Handover createHandover(byte[] streamState, int schemaVersion) {
        return new CopyPage.Handover(List.of(), streamState, null, null, List.of(), 0, schemaVersion);
    }
}
