package dev.untaint.analysis.report.member;

import dev.untaint.analysis.report.block.ActivityCell;
import dev.untaint.analysis.report.block.ReportBlock;
import dev.untaint.analysis.report.block.ReportRow;
import dev.untaint.analysis.report.block.RowBlock;
import dev.untaint.analysis.report.block.RowSink;
import dev.untaint.analysis.report.scan.BudgetedIdSet;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.model.selector.FoundRequest;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The members of a closure from the {@link MemberScan} of every group, each once. Those whose root call no group has,
 * such as child requests that never ran, are looked up at the end. One thread uses it, once.
 */
public final class MemberList {
    private static final int IDS_PER_LOOKUP = 10_000;

    /** Searches the logs of all groups. */
    public interface OriginLookup {
        /** Passes on what the records say of each request, one result at a time. */
        void forEachOrigin(long[] sortedIds, Consumer<FoundRequest> sink) throws InterruptedException;
    }

    /** Receives what a summary counts. */
    interface Observer {
        /** {@code service} and {@code handler} are those of the root calls, and are empty if those are unknown. */
        default void addMembers(String service, String handler, long[] ids, long[] causes) {}

        default void addWrites(ActivityCell writes) {}
    }

    private final OriginLookup origins;
    private final ReportRow.Encoder encoder;
    private final boolean withInputs;
    private final ReportMemory memory;
    private final RowSink sink;
    private final BudgetedIdSet listedIds;
    private Observer observer = new Observer() {};

    public MemberList(
            OriginLookup origins, ReportRow.Encoder encoder, boolean withInputs, ReportMemory memory, RowSink sink) {
        this.origins = origins;
        this.encoder = encoder;
        this.withInputs = withInputs;
        this.memory = memory;
        this.sink = sink;
        listedIds = new BudgetedIdSet(memory);
    }

    /** As {@link #writeRows}, and counts the members. */
    public RequestSummary summarizeRows(ReportBlock.Source blocks) throws Exception {
        try (MemberCounter counter = new MemberCounter(memory)) {
            observer = counter;
            writeRows(blocks);
            return counter.createSummary();
        }
    }

    /** Passes each member in {@code blocks} to the sink. */
    public void writeRows(ReportBlock.Source blocks) throws Exception {
        List<RowBlock> undescribed = new ArrayList<>();
        long[] undescribedBytes = {0};
        try (listedIds;
                ReportMemory.Allocation allocation = memory.createAllocation()) {
            blocks.forEachBlock(block -> {
                if (block instanceof ReportBlock.WriteCounts(List<ActivityCell> cells)) {
                    cells.forEach(observer::addWrites);
                } else if (block instanceof RowBlock rows && rows.getKind() == RowBlock.Kind.MEMBER) {
                    addDescribed(rows);
                } else if (block instanceof RowBlock rows) {
                    undescribed.add(rows);
                    undescribedBytes[0] += 2L * Long.BYTES * rows.requestIds().length;
                    allocation.growTo(undescribedBytes[0]);
                }
            });
            addUndescribed(undescribed);
        }
    }

    private void addDescribed(RowBlock block) {
        long[] ids = block.requestIds();
        BitSet newIndexes = new BitSet();
        for (int index = 0; index < ids.length; index++) {
            newIndexes.set(index, listedIds.add(ids[index]));
        }
        observer.addMembers(
                block.getLabel(0),
                block.getLabel(1),
                newIndexes.stream().mapToLong(index -> ids[index]).toArray(),
                newIndexes.stream().mapToLong(index -> block.details()[index]).toArray());
        if (newIndexes.cardinality() == ids.length) {
            sink.addBlock(block);
        } else {
            block.forEachLine(newIndexes::get, sink::addLine);
        }
    }

    private void addUndescribed(List<RowBlock> blocks) throws InterruptedException {
        Long2LongOpenHashMap causesById = new Long2LongOpenHashMap();
        for (RowBlock block : blocks) {
            for (int index = 0; index < block.requestIds().length; index++) {
                if (listedIds.add(block.requestIds()[index])) {
                    causesById.put(block.requestIds()[index], block.details()[index]);
                }
            }
            if (causesById.size() >= IDS_PER_LOOKUP) {
                lookUpMembers(causesById);
            }
        }
        if (!causesById.isEmpty()) {
            lookUpMembers(causesById);
        }
    }

    /** Lists the members, and removes them from {@code causesById}. */
    private void lookUpMembers(Long2LongOpenHashMap causesById) throws InterruptedException {
        origins.forEachOrigin(causesById.keySet().longStream().sorted().toArray(), origin -> {
            if (origin.rootCall() != null && causesById.containsKey(origin.getId())) {
                addMember(origin.getId(), causesById.remove(origin.getId()), origin);
            }
        });
        causesById.forEach((id, cause) -> addMember(id, cause, null));
        causesById.clear();
    }

    private void addMember(long id, long cause, @Nullable FoundRequest origin) {
        FoundRequest.RootCall call = origin == null ? null : origin.rootCall();
        observer.addMembers(
                call == null ? "" : call.service(), call == null ? "" : call.handler(), new long[] {id}, new long[] {
                    cause
                });
        sink.addLine(encoder.encodeRow(new ReportRow.Member(id, cause, origin, withInputs)));
    }
}
