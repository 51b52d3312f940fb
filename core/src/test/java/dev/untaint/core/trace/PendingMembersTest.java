package dev.untaint.core.trace;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.record.Ids;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PendingMembersTest {
    @Test
    void oldestMembersComeFirstInAnyOrderOfArrival() {
        PendingMembers pending = new PendingMembers();
        createIds(9_000, 1_002, 5_000, 1_000, 1_001).forEach(pending::add);

        assertThat(pending.removeOldest(4))
                .containsExactly(createIds(1_000, 1_001, 1_002, 5_000).toArray());
        createIds(1_003).forEach(pending::add);
        assertThat(pending.removeOldest(4))
                .containsExactly(createIds(1_003, 9_000).toArray());
        assertThat(pending.size()).isZero();
    }

    @Test
    void largeBucketIsRemovedInParts() {
        PendingMembers pending = new PendingMembers();
        createIds(1, 2, 3).forEach(pending::add);

        long[] first = pending.removeOldest(2);

        assertThat(first).hasSize(2).isSorted();
        assertThat(LongStream.concat(LongStream.of(first), LongStream.of(pending.removeOldest(2)))
                        .toArray())
                .containsExactlyInAnyOrder(createIds(1, 2, 3).toArray());
    }

    private static LongStream createIds(long... timesMillis) {
        return LongStream.of(timesMillis).map(timeMillis -> Ids.create(Ids.START_MILLIS + timeMillis, 0, false, 0));
    }
}
