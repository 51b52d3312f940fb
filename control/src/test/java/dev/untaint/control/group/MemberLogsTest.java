package dev.untaint.control.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.id.Stamp;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.protocol.message.ControlMessage.BatchCount;
import dev.untaint.protocol.message.ControlMessage.MemberSource;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class MemberLogsTest {
    private static final MemberSource FIRST = new MemberSource(1, Stamp.ZERO);
    private static final MemberSource SECOND = new MemberSource(2, Stamp.ZERO);

    private final List<Long> deliveredIds = new ArrayList<>();
    private final MemberLogs logs = new MemberLogs(batch -> deliveredIds.add(batch.getId(0)));

    @Test
    void batchWaitsForItsWholeCallAndForItsCauses() {
        addBatch(SECOND, 0, 30, List.of(new BatchCount(FIRST, 2)));
        addBatch(FIRST, 0, 10, null);
        assertThat(deliveredIds).isEmpty();
        assertThat(logs.listDeliveredCounts()).isEmpty();

        addBatch(FIRST, 1, 20, List.of());
        addBatch(FIRST, 1, 20, List.of());
        assertThat(deliveredIds).containsExactly(10L, 20L, 30L);
    }

    @Test
    void batchesWhoseCausesAreLostAreDiscarded() {
        addBatch(SECOND, 0, 10, List.of());
        addBatch(SECOND, 1, 20, List.of(new BatchCount(FIRST, 1)));
        logs.discardUndelivered();

        assertThat(logs.getEntryCount(SECOND)).isOne();
        assertThat(deliveredIds).containsExactly(10L);
    }

    @Test
    void queuedBatchMayDependOnAnUnknownSource() {
        var third = new MemberSource(3, Stamp.ZERO);
        addBatch(FIRST, 0, 20, List.of(new BatchCount(SECOND, 1)));
        addBatch(FIRST, 1, 40, List.of(new BatchCount(third, 1)));
        addBatch(SECOND, 0, 10, List.of());
        addBatch(third, 0, 30, List.of());

        assertThat(deliveredIds).containsExactly(10L, 20L, 30L, 40L);
    }

    private void addBatch(MemberSource source, int index, long id, @Nullable List<BatchCount> dependencies) {
        logs.addReceived(
                source, index, new MemberLogs.Entry(new MemberBatch(new long[] {id}, new long[1]), dependencies));
    }
}
