package dev.untaint.core.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.WithheldKind;
import dev.untaint.core.repair.Closure;
import dev.untaint.core.repair.MemberBatch;
import dev.untaint.core.repair.Selector;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetainedWorklistsTest {
    private static final long REQUEST_ID = 7;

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
    void ignoresARangeThatANewLeaderHasCollectedAgain() {
        RetainedWorklists added = createWorklists(1, new byte[1]);

        assertThat(RetainedWorklists.EMPTY.addRecords(added).addRecords(added).entries())
                .hasSize(1);
    }

    @Test
    void keepsTheUndoingRepairOfAWithheldEffectWhenItsClosureExpires() {
        var withheld =
                new StreamRecord.Withheld(1, 1, REQUEST_ID, "k", WithheldKind.NEW_EFFECT, "payout", 8, new byte[0]);
        RetainedWorklists worklists = createWorklists(1, StreamRecord.CODEC.encode(withheld));

        assertThat(worklists
                        .markUndone(createClosure(REQUEST_ID + 1))
                        .entries()
                        .getFirst()
                        .undoingRepairId())
                .isZero();
        assertThat(worklists
                        .markUndone(createClosure(REQUEST_ID))
                        .entries()
                        .getFirst()
                        .undoingRepairId())
                .isEqualTo(5);
    }

    private static RetainedWorklists createWorklists(int epoch, byte[] record) {
        return new RetainedWorklists(List.of(new RetainedWorklists.Entry(epoch, epoch, 0, record, 0)), 0);
    }

    private static Closure createClosure(long memberId) {
        var members = new MemberBatch(new long[] {memberId}, new long[] {MemberBatch.MARKED});
        return new Closure(5, 2, new Selector("forger", 0, 1, null, null), List.of(members), 0, 0);
    }
}
