package dev.untaint.control.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.id.Ids;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.selector.Selector;
import dev.untaint.protocol.message.StreamMessage.RecentMembers;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecentMembersCacheTest {
    private static final long START_MILLIS = Ids.START_MILLIS;
    private static final Closure CLOSURE = new Closure(
            1,
            3,
            new Selector("attacker", 0, START_MILLIS + 10, null, null),
            List.of(
                    createBatch(createId(10, 0), createId(20, 1), createId(40, 0)),
                    createBatch(createId(11, 0), createId(20, 0), createId(30, 0))),
            0,
            0);

    @Test
    void windowStartsAfterTheSelector() {
        RecentMembers members = RecentMembersCache.selectMembers(CLOSURE, START_MILLIS, 100);

        assertThat(members.epoch()).isEqualTo(3);
        assertThat(members.fromMillis()).isEqualTo(START_MILLIS + 11);
        assertThat(members.memberIds())
                .containsExactly(createId(11, 0), createId(20, 0), createId(20, 1), createId(30, 0), createId(40, 0));
    }

    @Test
    void limitNeverSplitsOneMillisecond() {
        RecentMembers members = RecentMembersCache.selectMembers(CLOSURE, START_MILLIS, 3);

        assertThat(members.fromMillis()).isEqualTo(START_MILLIS + 21);
        assertThat(members.memberIds()).containsExactly(createId(30, 0), createId(40, 0));
    }

    private static long createId(long offsetMillis, int sequence) {
        return Ids.create(START_MILLIS + offsetMillis, 0, false, sequence);
    }

    private static MemberBatch createBatch(long... ids) {
        return new MemberBatch(ids, new long[ids.length]);
    }
}
