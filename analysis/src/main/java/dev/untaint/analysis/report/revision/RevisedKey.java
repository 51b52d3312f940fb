package dev.untaint.analysis.report.revision;

import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.report.scan.MemoryBudgetException;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.replay.CallRevision;
import dev.untaint.model.replay.ChildBinding;
import dev.untaint.model.replay.FieldRevision;
import dev.untaint.model.replay.KeyRevision;
import dev.untaint.model.replay.StepOrder;
import dev.untaint.model.selector.FoundRequest;
import dev.untaint.model.topology.ShardInfo;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A key that a run of the replay engine has revised. It holds only the offsets of the revisions, and reads them at each
 * visit, the newest first. It belongs to the thread of its reader.
 */
public final class RevisedKey {
    /** An id in a hash set, with the copy while that grows. */
    private static final int BYTES_PER_CALL = 32;

    private static final int BYTES_PER_NAME = 160;

    private final HistoryReader reader;
    private final ReportMemory memory;
    private final ShardInfo shard;
    private final String key;
    private final LongList offsets;

    /** {@code offsets} are in descending order. */
    RevisedKey(HistoryReader reader, ReportMemory memory, ShardInfo shard, String key, LongList offsets) {
        this.reader = reader;
        this.memory = memory;
        this.shard = shard;
        this.key = key;
        this.offsets = offsets;
    }

    /** Returns the present owner of the key. */
    public ShardInfo getShard() {
        return shard;
    }

    public String getKey() {
        return key;
    }

    /** Describes the request of a root call on this key. The input is that of a changed send, or else empty. */
    public FoundRequest describeRequest(CallRevision root) {
        ChildBinding send = root.findSend();
        byte[] input = send == null ? null : send.input();
        return new FoundRequest(
                send == null ? root.request() : send.toSelectable(root.request()),
                new FoundRequest.RootCall(shard.service(), key, root.handler(), input == null ? new byte[0] : input));
    }

    public void forEachCall(Consumer<CallRevision> callVisitor) {
        forEachRevision(callVisitor, null);
    }

    public void forEachField(Consumer<FieldRevision> fieldVisitor) {
        forEachRevision(null, fieldVisitor);
    }

    /**
     * Visits the last revision of each call and each field, unless that withdraws the earlier ones.
     *
     * @throws MemoryBudgetException if the report's memory has no capacity for their ids and names
     */
    public void forEachRevision(
            @Nullable Consumer<CallRevision> callVisitor, @Nullable Consumer<FieldRevision> fieldVisitor) {
        Map<String, LongOpenHashSet> visitedIdsByPath = new HashMap<>();
        Set<String> visitedFields = new HashSet<>();
        long byteCount = 0;
        try (ReportMemory.Allocation allocation = memory.createAllocation()) {
            for (int index = 0; index < offsets.size(); index++) {
                // One record is bounded, so a key with only one need not take the budget's lock.
                allocation.growTo(byteCount + (long) visitedIdsByPath.size() * BYTES_PER_NAME);
                RecordView view = reader.read(offsets.getLong(index));
                if (view == null) {
                    return; // The older ones have expired too.
                }
                KeyRevision revision = KeyRevision.decode(((StreamRecord.Revised) view.decode()).revision());
                for (CallRevision call : revision.calls().reversed()) {
                    if (callVisitor != null
                            && visitedIdsByPath
                                    .computeIfAbsent(call.path(), _ -> new LongOpenHashSet(1))
                                    .add(call.request().id())) {
                        byteCount += BYTES_PER_CALL;
                        if (call.kind() != CallRevision.Kind.UNCHANGED) {
                            callVisitor.accept(call);
                        }
                    }
                }
                for (FieldRevision field : revision.fields().reversed()) {
                    if (fieldVisitor != null && visitedFields.add(field.field())) {
                        byteCount += BYTES_PER_NAME + field.field().length();
                        if (!field.firstChange().equals(StepOrder.MAX)) {
                            fieldVisitor.accept(field);
                        }
                    }
                }
            }
        }
    }
}
