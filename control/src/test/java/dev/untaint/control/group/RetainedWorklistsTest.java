package dev.untaint.control.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.MemoryHistory;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.record.WithheldKind;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetainedWorklistsTest {
    private static final long REQUEST_ID = 7;
    private static final long STEP_MILLIS = 1_800_000_000_000L;
    private static final Topology TOPOLOGY = new Topology(1, List.of(new ShardInfo(0, "shop", 0, 0)));
    private static final RequestInfo CHILD =
            new RequestInfo(Ids.create(STEP_MILLIS - 60_000, 0, false, 0), 1, "user", TraceId.NONE);

    /** The repetition of an executed effect in epoch 1, by a child that was sent a minute before. */
    private static final StreamRecord REPETITION =
            new StreamRecord.Withheld(1, 1, CHILD.id(), "k", WithheldKind.UNCHANGED_EFFECT, "payout", 8, new byte[0]);

    @Test
    void dropsTheOldestEntriesBeyondTheLimitAndFlagsTheirEpoch() {
        byte[] record = new byte[(int) (RetainedWorklists.MAX_BYTES / 3)];
        RetainedWorklists worklists = RetainedWorklists.EMPTY;
        for (int epoch = 1; epoch <= 3; epoch++) {
            worklists = worklists.addRecords(createWorklists(epoch, record));
        }

        assertThat(worklists.entries())
                .extracting(RetainedWorklists.Entry::epoch)
                .containsExactly(2, 3);
        assertThat(worklists.incompleteEpoch()).isOne();
    }

    @Test
    void dropsARefusalBeforeAnOlderEntry() {
        byte[] content = new byte[(int) (RetainedWorklists.MAX_BYTES / 2)];
        var refusal = new StreamRecord.ConsequenceRefused(2, 8, "k", "credit", content);

        RetainedWorklists worklists =
                createWorklists(1, content).addRecords(createWorklists(2, StreamRecord.CODEC.encode(refusal)));

        assertThat(worklists.entries())
                .extracting(RetainedWorklists.Entry::epoch)
                .containsExactly(1);
    }

    @Test
    void keepsARepetition() {
        assertThat(collectRepetition(1).entries())
                .extracting(RetainedWorklists.Entry::record)
                .containsExactly(StreamRecord.CODEC.encode(REPETITION));
    }

    @Test
    void flagsTheLaterWorklistsThatMayListADroppedRepetition() {
        var large = new RetainedWorklists.Entry(
                Long.MAX_VALUE, 1, 1, 0, new byte[(int) RetainedWorklists.MAX_BYTES], 0, 0, List.of());

        assertThat(collectRepetition(2)
                        .addRecords(new RetainedWorklists(List.of(large), 0))
                        .incompleteEpoch())
                .isEqualTo(2);
    }

    @Test
    void ignoresARangeThatANewLeaderHasCollectedAgain() {
        RetainedWorklists added = createWorklists(1, new byte[1]);

        assertThat(RetainedWorklists.EMPTY.addRecords(added).addRecords(added).entries())
                .hasSize(1);
    }

    @Test
    void keepsTheRemovalAndTheRestorationOfAWithheldEffectWhenTheirClosuresExpire() {
        var withheld =
                new StreamRecord.Withheld(1, 1, REQUEST_ID, "k", WithheldKind.NEW_EFFECT, "payout", 8, new byte[0]);
        RetainedWorklists worklists = createWorklists(1, StreamRecord.CODEC.encode(withheld));

        RetainedWorklists.Entry entry = worklists
                .markUndone(createClosure(4, REQUEST_ID + 1, MemberBatch.MARKED))
                .markUndone(createClosure(5, REQUEST_ID, MemberBatch.MARKED))
                .markUndone(createClosure(6, REQUEST_ID, MemberBatch.RESTORED))
                .entries()
                .getFirst();

        assertThat(entry.listVerdicts())
                .containsExactly(new RetainedWorklists.Verdict(5, true), new RetainedWorklists.Verdict(6, false));
    }

    /** The stream has its original id, or that of a copy after a later move. */
    private static RetainedWorklists collectRepetition(int lastEpoch) {
        var history = new MemoryHistory(() -> TOPOLOGY);
        appendRecord(history, 0, 1, createStep(STEP_MILLIS));
        appendRecord(history, 0, 2, REPETITION);
        return collectAll(history, lastEpoch);
    }

    private static RetainedWorklists collectAll(History history, int lastEpoch) {
        return RetainedWorklists.EMPTY.collectRecords(
                history, TOPOLOGY, List.of(), lastEpoch, 0, history.getEndOffset());
    }

    private static StreamRecord.Step createStep(long timeMillis) {
        return new StreamRecord.Step(CHILD, "", "k", "pay", timeMillis, 1, List.of(), null, 0, null);
    }

    private static void appendRecord(MemoryHistory history, int streamId, long position, StreamRecord record) {
        history.append(streamId, position, encodeFrame(record), STEP_MILLIS);
    }

    private static byte[] encodeFrame(StreamRecord record) {
        ByteWriter records = new ByteWriter();
        records.writeBytes(StreamRecord.CODEC.encode(record));
        return records.toByteArray();
    }

    private static RetainedWorklists createWorklists(int epoch, byte[] record) {
        return new RetainedWorklists(
                List.of(new RetainedWorklists.Entry(epoch, epoch, epoch, 0, record, 0, 0, List.of())), 0);
    }

    private static Closure createClosure(int epoch, long memberId, long cause) {
        var members = new MemberBatch(new long[] {memberId}, new long[] {cause});
        return new Closure(epoch, epoch, new Selector("forger", 0, 1, null, null), List.of(members), 0, 0);
    }
}
