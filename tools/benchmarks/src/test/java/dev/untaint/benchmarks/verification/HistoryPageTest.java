package dev.untaint.benchmarks.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.untaint.model.record.HistoryPageWriter;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Suspension;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.record.Value;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.oracle.OperationEvaluator;
import dev.untaint.oracle.Oracle;
import dev.untaint.oracle.ShardId;
import dev.untaint.oracle.Step;
import dev.untaint.oracle.replay.Action;
import dev.untaint.oracle.replay.DetailedPageParser;
import dev.untaint.oracle.replay.Order;
import dev.untaint.oracle.replay.RecordedStep;
import dev.untaint.oracle.replay.Reply;
import dev.untaint.oracle.replay.Request;
import dev.untaint.oracle.replay.Target;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The writer of pages is in core and their parser in the oracle, which share no code. */
class HistoryPageTest {
    private static final long REQUEST_ID = Long.MAX_VALUE - 5;
    private static final TraceId TRACE_ID = new TraceId(1, 2);

    private static byte[] writePage() {
        List<Op> ops = List.of(
                new Op.Get("a", 7),
                new Op.GetAll(),
                new Op.AtLeast("a", Long.MIN_VALUE, true),
                new Op.Put("é", Value.ABSENT, new Value.Bytes(new byte[] {-1, 0})),
                new Op.Put("b", new Value.Int(1), Value.ABSENT),
                new Op.Add("c", Value.ABSENT, -3),
                new Op.DerivedRead(
                        "d",
                        7,
                        List.of(
                                new Op.DiscardedUpdate(null, new Value.Int(-2), List.of(), null),
                                new Op.DiscardedUpdate(
                                        "clear",
                                        Value.ABSENT,
                                        List.of(new Op.AtLeast("d", -1, true), new Op.AtLeast("d", 1, false)),
                                        Value.ABSENT))));
        var request = new RequestInfo(REQUEST_ID, 9, "user", TRACE_ID);
        var page = new HistoryPageWriter(true);
        page.addRecord(
                new ShardInfo(4, "s", 2, 0),
                1L << 40,
                new StreamRecord.Step(request, "0", "k", "h", 0, 0, ops, null, 0, null));
        return page.toByteArray();
    }

    private static List<Step> parsePage(byte[] page) {
        var steps = new ArrayList<Step>();
        new Oracle(List.of(), OperationEvaluator.NONE).readHistoryPage(page, steps::add);
        return steps;
    }

    @Test
    void parsesWhatWasWritten() {
        List<dev.untaint.oracle.Op> ops = List.of(
                new dev.untaint.oracle.Op.Get("a", 7),
                new dev.untaint.oracle.Op.GetAll(),
                new dev.untaint.oracle.Op.AtLeast("a", Long.MIN_VALUE, true),
                new dev.untaint.oracle.Op.Set("é", dev.untaint.oracle.Value.of(new byte[] {-1, 0})),
                new dev.untaint.oracle.Op.Set("b", dev.untaint.oracle.Value.ABSENT),
                new dev.untaint.oracle.Op.Add("c", -3),
                new dev.untaint.oracle.Op.DerivedRead(
                        "d",
                        7,
                        List.of(
                                new dev.untaint.oracle.Op.DiscardedUpdate(
                                        null, dev.untaint.oracle.Value.of(-2), List.of(), null),
                                new dev.untaint.oracle.Op.DiscardedUpdate(
                                        "clear",
                                        dev.untaint.oracle.Value.ABSENT,
                                        List.of(
                                                new dev.untaint.oracle.Op.AtLeast("d", -1, true),
                                                new dev.untaint.oracle.Op.AtLeast("d", 1, false)),
                                        dev.untaint.oracle.Value.ABSENT))));
        assertThat(parsePage(writePage()))
                .containsExactly(
                        new Step(new ShardId("s", 2), 1L << 40, "k", REQUEST_ID, 9, "user", TRACE_ID.toString(), ops));
    }

    @Test
    void parsesTheDetailsThatWereWritten() {
        byte[] body = {'7'};
        var details = new StepDetails(
                3,
                body,
                List.of(new Suspension(
                        Suspension.Kind.CALLS, 0, List.of(new RecordedOutput(Outcome.OVERLOADED, body)))),
                false,
                Outcome.HANDLER_FAILED,
                body,
                List.of(),
                null,
                null,
                false,
                List.of(),
                -42);
        List<Op> ops = List.of(new Op.Send(5, "t", "l", "g", body, 60), new Op.Emit(6, "email", body, 70));
        var request = new RequestInfo(REQUEST_ID, 9, "user", TRACE_ID);
        var page = new HistoryPageWriter(true, true);
        page.addRecord(
                new ShardInfo(4, "s", 2, 0),
                8,
                new StreamRecord.Step(request, "0.1", "k", "h", 123, 2, ops, null, 0, null, 456, details));

        var steps = new ArrayList<RecordedStep>();
        DetailedPageParser.parse(
                page.toByteArray(),
                new DetailedPageParser.Listener() {
                    @Override
                    public void addStep(ShardId shard, RecordedStep step) {}

                    @Override
                    public void addActivation(ShardId shard) {}

                    @Override
                    public void addEffectAttempt(ShardId shard, long effectId) {}
                },
                steps::add);

        var bytes = new dev.untaint.oracle.Value.Bytes(body);
        assertThat(steps)
                .containsExactly(new RecordedStep(
                        new Request(REQUEST_ID, 9, "user", TRACE_ID.toString()),
                        "0.1",
                        Target.of("s", "k", "h"),
                        3,
                        new Order(2, 456),
                        123,
                        bytes,
                        -42L,
                        List.of(List.of(new Reply(Reply.Status.INTERRUPTED, bytes))),
                        List.of(
                                new Action.Send(5, Target.of("t", "l", "g"), bytes, 60),
                                new Action.Emit(6, "email", bytes, 70)),
                        new Reply(Reply.Status.HANDLER_FAILED, bytes)));
    }

    @Test
    void rejectsTruncatedPageAndUnknownFormat() {
        byte[] page = writePage();
        assertThatThrownBy(() -> parsePage(Arrays.copyOf(page, page.length - 1)))
                .isInstanceOf(IndexOutOfBoundsException.class);
        page[0]++;
        assertThatThrownBy(() -> parsePage(page)).hasMessageContaining("format 2, expected 1");
    }
}
