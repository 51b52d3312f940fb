package dev.untaint.core.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.cluster.Topology;
import dev.untaint.core.codec.ByteWriter;
import dev.untaint.core.history.ForwardingHistory;
import dev.untaint.core.history.History;
import dev.untaint.core.history.HistoryReader;
import dev.untaint.core.history.Index;
import dev.untaint.core.history.MemoryHistory;
import dev.untaint.core.message.BoundedIds;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.RecordView;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.TraceId;
import dev.untaint.core.record.Value;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class DependentSearchTest {
    private static final Op ADD = new Op.Add("total", new Value.Int(0), 1);
    private static final Op PUT = new Op.Put("total", new Value.Int(0), new Value.Int(1));
    private static final Op GET = new Op.Get("total", 1);

    private final Topology topology = new Topology(1, List.of(new ShardInfo(0, "ledger", 0, 0)));
    private final MemoryHistory history = new MemoryHistory(() -> topology);
    private final History countingHistory = new ForwardingHistory(history) {
        @Override
        public HistoryReader createReader() {
            return new CountingReader();
        }
    };
    private long readOpCount;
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

    @Test
    void readsALargeStepOnceForAllOfItsFields() {
        appendStep(createPuts(IntStream.range(0, 1_000).filter(index -> index % 2 == 0)));
        appendStep(createPuts(IntStream.range(0, 1_000).filter(index -> index % 2 == 1)));
        long runningId = appendStep(createPuts(IntStream.range(0, 1_000)));
        long readerId = appendStep(new Op.Get("item999", 1));
        Op[] scanOps = createPuts(IntStream.range(0, 1_000));
        scanOps[0] = new Op.GetAll();
        long scannerId = appendStep(scanOps);

        assertThat(findDependents(runningId).ids()).containsExactlyInAnyOrder(readerId, scannerId);
        assertThat(readOpCount).isLessThan(20_000);
    }

    @Test
    void stopsAtTheDeadlineWithAnIncompleteResult() {
        long runningId = appendStep(PUT);
        IntStream.range(0, 100).forEach(_ -> appendStep(GET));
        var search = new DependentSearch(countingHistory, topology, 0, Long.MAX_VALUE, () -> readOpCount >= 10);

        assertThat(search.findDependents(new long[] {runningId}, new long[0]).exceedsLimit())
                .isTrue();
        assertThat(readOpCount).isEqualTo(10);
    }

    private static Op[] createPuts(IntStream indexes) {
        return indexes.mapToObj(index -> new Op.Put("item" + index, new Value.Int(0), new Value.Int(1)))
                .toArray(Op[]::new);
    }

    private BoundedIds findDependents(long... requestIds) {
        return new DependentSearch(countingHistory, topology, 0, Long.MAX_VALUE, () -> false)
                .findDependents(requestIds, new long[0]);
    }

    private long appendStep(Op... ops) {
        var request = new RequestInfo(Ids.create(++timeMillis, 0, false, 0), Ids.NONE, "user", TraceId.NONE);
        ByteWriter records = new ByteWriter();
        records.writeBytes(StreamRecord.CODEC.encode(
                new StreamRecord.Step(request, "", "k", "run", timeMillis, 0, List.of(ops), null, 0, null)));
        history.append(0, ++position, records.toByteArray(), timeMillis);
        return request.id();
    }

    private final class CountingReader implements HistoryReader {
        private final HistoryReader delegate = history.createReader();

        @Override
        public void findOffsets(
                Index index,
                long term,
                boolean writesOnly,
                long fromOffset,
                long toOffset,
                int maxCount,
                LongArrayList offsets) {
            delegate.findOffsets(index, term, writesOnly, fromOffset, toOffset, maxCount, offsets);
        }

        @Override
        public void findRecords(long fromOffset, long toOffset, int maxCount, LongArrayList offsets) {
            delegate.findRecords(fromOffset, toOffset, maxCount, offsets);
        }

        @Override
        public @Nullable RecordView read(long offset) {
            RecordView record = delegate.read(offset);
            readOpCount += record == null ? 0 : record.getOpCount();
            return record;
        }

        @Override
        public int getShardId() {
            return delegate.getShardId();
        }

        @Override
        public long getPosition() {
            return delegate.getPosition();
        }
    }
}
