package dev.untaint.core.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.cluster.Topology;
import dev.untaint.core.codec.ByteWriter;
import dev.untaint.core.history.MemoryHistory;
import dev.untaint.core.message.BoundedIds;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.TraceId;
import dev.untaint.core.record.Value;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DependentSearchTest {
    private static final Op ADD = new Op.Add("total", new Value.Int(0), 1);
    private static final Op PUT = new Op.Put("total", new Value.Int(0), new Value.Int(1));
    private static final Op GET = new Op.Get("total", 1);

    private final Topology topology = new Topology(1, List.of(new ShardInfo(0, "ledger", 0, 0)));
    private final MemoryHistory history = new MemoryHistory(() -> topology);
    private long position;
    private long timeMillis = 1_800_000_000_000L;

    @Test
    void findsTheReaderAfterMoreAddsThanTheLimitOfRecords() {
        long runningId = appendStep(ADD);
        IntStream.range(0, 70_000).forEach(_ -> appendStep(ADD));
        long readerId = appendStep(GET);

        assertThat(findDependents(runningId).ids()).containsExactly(readerId);
    }

    @Test
    void followsEachWriteUntilItIsOverwritten() {
        long firstId = appendStep(ADD);
        long firstReaderId = appendStep(GET);
        long secondId = appendStep(ADD);
        long overwriterId = appendStep(GET, PUT);
        long scannerId = appendStep(new Op.GetAll());
        appendStep(PUT);
        appendStep(GET);
        appendStep(new Op.GetAll());

        assertThat(findDependents(secondId, firstId).ids())
                .containsExactlyInAnyOrder(firstReaderId, overwriterId, scannerId);
    }

    private BoundedIds findDependents(long... requestIds) {
        return new DependentSearch(history, topology, 0, Long.MAX_VALUE).findDependents(requestIds);
    }

    private long appendStep(Op... ops) {
        var request = new RequestInfo(Ids.create(++timeMillis, 0, false, 0), Ids.NONE, "user", TraceId.NONE);
        ByteWriter records = new ByteWriter();
        records.writeBytes(StreamRecord.CODEC.encode(
                new StreamRecord.Step(request, "", "k", "run", timeMillis, 0, List.of(ops), null, 0, null)));
        history.append(0, ++position, records.toByteArray(), timeMillis);
        return request.id();
    }
}
