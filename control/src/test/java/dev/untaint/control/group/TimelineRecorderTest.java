package dev.untaint.control.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.id.Stamp;
import dev.untaint.model.replay.PassDecision;
import dev.untaint.protocol.message.ControlMessage.EngineDirective;
import dev.untaint.protocol.message.ControlMessage.EngineSet;
import dev.untaint.protocol.message.ControlMessage.RunDirective;
import dev.untaint.protocol.message.ControlMessage.RunPhase;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimelineRecorderTest {
    @ParameterizedTest
    @CsvSource({"TRACE, 1, 0, false", "TRACE, 2, 0, false", "TRACE, 2, 1, true", "STAGE, 3, 2, false"})
    void tracingRoundIsARefreshOnlyAfterACompleteRound(
            RunPhase phase, long round, long completeRound, boolean expected) {
        var engine = new EngineDirective(0, PassDecision.NONE, null, completeRound, new EngineSet(List.of(), false));

        assertThat(TimelineRecorder.isPlanRefresh(new RunDirective(Stamp.ZERO, null, round, phase, null, 0, engine)))
                .isEqualTo(expected);
    }
}
