package dev.untaint.core.resubmission;

import dev.untaint.core.history.History;
import dev.untaint.core.history.HistoryReader;
import dev.untaint.core.history.Index;
import dev.untaint.core.history.Terms;
import dev.untaint.core.record.RecordView;
import dev.untaint.core.record.ResubmissionProgress;
import dev.untaint.core.record.StoredRecord;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.repair.MemberBatch;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Where the members of a closure have their first steps in one group's history, by stream. Immutable once built. */
public final class CandidateIndex {
    private static final int PAGE_REQUESTS = 256;
    private static final int PAGE_BYTES = 1 << 20;

    private record Roots(LongArrayList positions, LongArrayList offsets) {}

    /**
     * Consecutive members of one stream.
     *
     * @param lastPosition where the next page starts, or {@link ResubmissionProgress#END}
     */
    public record Page(List<StoredRecord> firstSteps, long lastPosition) {}

    private final History history;
    private final Int2ObjectOpenHashMap<Roots> rootsByShard = new Int2ObjectOpenHashMap<>();

    /** Looks up every member, so it belongs on a background thread. It takes 16 bytes per member of this group. */
    public CandidateIndex(History history, List<MemberBatch> members) {
        this.history = history;
        HistoryReader reader = history.createReader();
        for (MemberBatch batch : members) {
            for (long requestId : batch.ids()) {
                reader.visitOffsets(
                        Index.REQUEST,
                        Terms.ofRequest(requestId),
                        false,
                        0,
                        history.getEndOffset(),
                        offset -> !addIfFirstStep(reader, requestId, offset));
            }
        }
        rootsByShard
                .values()
                .forEach(roots -> LongArrays.radixSort(
                        roots.positions.elements(), roots.offsets.elements(), 0, roots.positions.size()));
    }

    private boolean addIfFirstStep(HistoryReader reader, long requestId, long offset) {
        RecordView view = reader.read(offset);
        if (view == null || view.getRequestId() != requestId || !view.hasInput()) {
            return false;
        }
        Roots roots = rootsByShard.computeIfAbsent(
                reader.getShardId(), _ -> new Roots(new LongArrayList(), new LongArrayList()));
        roots.positions.add(reader.getPosition());
        roots.offsets.add(offset);
        return true;
    }

    public Page readPage(int shardId, long afterPosition) {
        List<StoredRecord> steps = new ArrayList<>();
        Roots roots = rootsByShard.get(shardId);
        if (roots == null) {
            return new Page(steps, ResubmissionProgress.END);
        }
        HistoryReader reader = history.createReader();
        int count = roots.positions.size();
        int found = Arrays.binarySearch(roots.positions.elements(), 0, count, afterPosition);
        int index = found >= 0 ? found + 1 : -found - 1;
        for (long bytes = 0; index < count && steps.size() < PAGE_REQUESTS && bytes < PAGE_BYTES; index++) {
            StoredRecord stored = reader.readRecord(roots.offsets.getLong(index));
            if (stored != null && stored.record() instanceof StreamRecord.Step step) {
                steps.add(stored);
                bytes += Objects.requireNonNull(step.input()).length;
            }
        }
        return new Page(steps, index == count ? ResubmissionProgress.END : roots.positions.getLong(index - 1));
    }
}
