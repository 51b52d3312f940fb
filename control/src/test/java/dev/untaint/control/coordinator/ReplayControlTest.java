package dev.untaint.control.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Stamp;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.repair.TraceCounts;
import dev.untaint.model.replay.PassState;
import dev.untaint.model.replay.RecoveryState;
import dev.untaint.model.replay.StepOrder;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.ControlMessage.RunReport;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class ReplayControlTest {
    private static final long NOW_MILLIS = Ids.START_MILLIS + 10_000;

    private static final ControlMessage.EngineSet NO_ENGINES = new ControlMessage.EngineSet(List.of(), false);

    private final ReplayControl control = new ReplayControl(0, NOW_MILLIS);

    @Test
    void enginesAreQuiescentOnlyIfEachChannelIsEmpty() {
        RunReport sender = createReport(1, new long[] {0, 1}, new long[] {0, 0}, PassState.NO_STOPS);

        assertThat(control.isQuiescent(
                        List.of(sender, createReport(1, new long[2], new long[] {1, 0}, PassState.NO_STOPS)), 1))
                .isTrue();
        assertThat(control.isQuiescent(
                        List.of(sender, createReport(0, new long[2], new long[] {1, 0}, PassState.NO_STOPS)), 1))
                .isFalse();
        assertThat(control.isQuiescent(
                        List.of(sender, createReport(1, new long[2], new long[2], PassState.NO_STOPS)), 1))
                .isFalse();
    }

    @Test
    void equalTotalsOfAStaleReportAreNoQuiescence() {
        RunReport current = createReport(1, new long[] {0, 1}, new long[] {0, 1}, PassState.NO_STOPS);
        RunReport stale = createReport(1, new long[2], new long[2], PassState.NO_STOPS);

        assertThat(control.isQuiescent(List.of(current, stale), 1)).isFalse();
    }

    @Test
    void stopAfterTheCutIsDecidedOnlyUnderAFenceOrALaterCut() {
        var stop = StepOrder.create(0, Timestamps.createFirst(NOW_MILLIS + 100));
        List<RunReport> reports = List.of(
                createReport(1, new long[1], new long[1], new PassState(stop, StepOrder.MAX, Integer.MAX_VALUE)));

        assertThat(control.findNextDecision(reports, false)).isNull();
        assertThat(control.findNextDecision(reports, true)).isNotNull();
        control.moveCut(NOW_MILLIS + 200, reports);
        reports = List.of(
                createReport(1, new long[1], new long[1], new PassState(stop, StepOrder.MAX, Integer.MAX_VALUE)));
        control.setDecision(Objects.requireNonNull(control.findNextDecision(reports, false)));
        assertThat(control.isQuiescent(reports, 1))
                .as("a report from before the decision")
                .isFalse();
    }

    @Test
    void unfinishedRequestIsRemovedOnlyWhenItIsOldOrFenced() {
        var stop = StepOrder.create(0, Timestamps.createFirst(NOW_MILLIS - 100));
        List<RunReport> reports =
                List.of(createReport(1, new long[1], new long[1], new PassState(stop, stop, Integer.MAX_VALUE)));

        assertThat(control.findNextDecision(reports, false)).isNull();
        assertThat(control.findNextDecision(reports, true)).isNotNull();
        control.moveCut(NOW_MILLIS + 2_000, reports);
        assertThat(control.findNextDecision(reports, false)).isNotNull();
    }

    @Test
    void fencedRoundIsQuiescentOnlyWithTheCutoverTimestamp() {
        List<RunReport> reports = List.of(createReport(1, new long[1], new long[1], PassState.NO_STOPS));

        assertThat(control.tryMoveCutToCutover(NOW_MILLIS + 200, reports, 1)).isTrue();
        assertThat(control.createDirective(NO_ENGINES, 0).cutTimestamp())
                .isGreaterThan(Timestamps.createFirst(NOW_MILLIS + 200));
        assertThat(control.isQuiescent(reports, 1)).isFalse();
        reports = List.of(createReport(1, new long[1], new long[1], PassState.NO_STOPS));
        assertThat(control.tryMoveCutToCutover(NOW_MILLIS + 300, reports, 1)).isFalse();
        assertThat(control.isQuiescent(reports, 1)).isTrue();
    }

    private RunReport createReport(long idleRound, long[] sentCounts, long[] receivedCounts, PassState pass) {
        return new RunReport(
                Stamp.ZERO,
                1,
                idleRound,
                List.of(),
                TraceCounts.ZERO,
                Long.MAX_VALUE,
                "",
                0,
                0,
                new ControlMessage.Activity(0, List.of()),
                new ControlMessage.EngineReport(
                        idleRound,
                        0,
                        control.createDirective(NO_ENGINES, 0).cutTimestamp(),
                        sentCounts,
                        receivedCounts,
                        pass,
                        false,
                        List.of(),
                        null,
                        ControlMessage.Throttling.NONE,
                        Stamp.ZERO,
                        RecoveryState.NONE,
                        null),
                false);
    }
}
