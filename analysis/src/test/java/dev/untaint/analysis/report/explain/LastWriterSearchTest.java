package dev.untaint.analysis.report.explain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.analysis.history.ForwardingHistory;
import dev.untaint.analysis.history.ForwardingReader;
import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.history.MemoryHistory;
import dev.untaint.analysis.report.scan.GroupClosure;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class LastWriterSearchTest {
    private static final int LONG_WRITE_COUNT = 3 * LastWriterSearch.MAX_SCANNED_WRITES;

    private final Topology topology =
            new Topology(1, List.of(new ShardInfo(0, "ledger", 0, 0), new ShardInfo(1, "other", 0, 0)));
    private final MemoryHistory history = new MemoryHistory(() -> topology);
    private final long[] positions = new long[2];
    private long timeMillis = 1_800_000_000_000L;
    private long readCount;

    @Test
    void findsTheLastMemberAmongTheNewestWrites() {
        long firstId = appendWrite(0, "k", "total");
        long lastId = appendWrite(0, "k", "total");
        appendWrite(0, "k", "total");

        assertThat(findWriter("total", List.of(createBatch(firstId, lastId)))).isEqualTo(lastId);
        assertThat(readCount).isEqualTo(2);
    }

    @Test
    void boundsItsReadsWhenManyWritesFollowTheLastMember() {
        long lateId = createId();
        long firstId = appendWrite(0, "k", "total");
        long secondId = appendWrite(0, "k", "total");
        appendWrite(lateId, 0, "k", "total");
        List<MemberBatch> batches = List.of(
                createBatch(lateId),
                createBatch(firstId, secondId, appendWrite(0, "k", "count")),
                createBatch(appendWrite(0, "j", "total"), appendWrite(1, "k", "total")));
        IntStream.range(0, LONG_WRITE_COUNT).forEach(_ -> appendWrite(0, "k", "total"));

        assertThat(findWriter("total", batches)).isEqualTo(lateId);
        assertThat(readCount).isLessThanOrEqualTo(LastWriterSearch.MAX_SCANNED_WRITES + 6);
    }

    @Test
    void findsNoWriterOfAFieldThatNoMemberWrote() {
        long memberId = appendWrite(0, "k", "count");
        IntStream.range(0, LONG_WRITE_COUNT).forEach(_ -> appendWrite(0, "k", "total"));

        assertThat(findWriter("total", List.of(createBatch(memberId)))).isEqualTo(Ids.NONE);
    }

    private long findWriter(String field, List<MemberBatch> batches) {
        History counting = new ForwardingHistory(history) {
            @Override
            public HistoryReader createReader() {
                return new ForwardingReader(history.createReader()) {
                    @Override
                    public @Nullable RecordView read(long offset) {
                        readCount++;
                        return super.read(offset);
                    }
                };
            }
        };
        var selector = new Selector("attacker", 0, timeMillis, null, null);
        var closure = new Closure(1, 1, selector, batches, 0, history.getEndOffset());
        return new LastWriterSearch(
                        new GroupClosure(0, topology, counting, closure, List.of(), false, 0, 0), "ledger", "k", field)
                .findWriter();
    }

    private static MemberBatch createBatch(long... ids) {
        return new MemberBatch(ids, new long[ids.length]);
    }

    private long createId() {
        return Ids.create(++timeMillis, 0, false, 0);
    }

    private long appendWrite(int shardId, String key, String field) {
        return appendWrite(createId(), shardId, key, field);
    }

    private long appendWrite(long requestId, int shardId, String key, String field) {
        var request = new RequestInfo(requestId, Ids.NONE, "user", TraceId.NONE);
        List<Op> ops = List.of(new Op.Add(field, new Value.Int(0), 1));
        ByteWriter records = new ByteWriter();
        records.writeBytes(StreamRecord.CODEC.encode(
                new StreamRecord.Step(request, "", key, "add", timeMillis, 0, ops, null, 0, null)));
        history.append(shardId, ++positions[shardId], records.toByteArray(), timeMillis);
        return requestId;
    }
}
