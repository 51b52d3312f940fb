package dev.untaint.storage;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of sorted request ids in the write column of one run, in the order of (id, offset). It works on many
 * ids at a time: it requests their directory entries from the disk, then their blocks, and only then decodes rows. Not
 * thread-safe.
 */
final class WriteJoin {
    private static final int MAX_BATCH_PARTITIONS = 256;
    /** A partition is read whole if the batch has an id for every so many bytes of it. */
    private static final int DENSE_BYTES_PER_ID = 8 << 10;

    /** The ids of a batch that fall into one partition. */
    private record Range(RowCursor rows, int fromIndex, int toIndex) {}

    /** A block that may have rows of an id. */
    private record Candidate(RowCursor rows, int blockIndex, long requestId) {}

    private final Columns.Steps column;
    private final long[] requestIds;
    private final List<Candidate> candidates = new ArrayList<>();
    private int partitionIndex;
    private int candidateIndex;
    private @Nullable Candidate current;

    WriteJoin(Columns.Steps column, long[] requestIds) {
        this.column = column;
        this.requestIds = requestIds;
    }

    /** Returns the next row, valid until the next call, or null after the last. */
    @Nullable WriteRow readNext() {
        while (true) {
            Candidate candidate = current;
            while (candidate != null && candidate.rows.next() && candidate.rows.row.requestId <= candidate.requestId) {
                if (candidate.rows.row.requestId == candidate.requestId) {
                    return candidate.rows.completeRow();
                }
            }
            while (candidateIndex == candidates.size()) {
                if (partitionIndex == column.partitions().length) {
                    return null;
                }
                findCandidates();
            }
            candidate = candidates.get(candidateIndex++);
            candidate.rows.loadBlock(candidate.blockIndex);
            current = candidate;
        }
    }

    private void findCandidates() {
        candidates.clear();
        candidateIndex = 0;
        List<Range> ranges = new ArrayList<>();
        while (partitionIndex < column.partitions().length && ranges.size() < MAX_BATCH_PARTITIONS) {
            WritePartition partition = column.partitions()[partitionIndex];
            int fromIndex = Columns.findLowerBound(requestIds, partition.firstId());
            int toIndex = fromIndex;
            while (toIndex < requestIds.length && requestIds[toIndex] <= partition.lastId()) {
                toIndex++;
            }
            if (toIndex > fromIndex) {
                ranges.add(new Range(new RowCursor(column.file(), partition), fromIndex, toIndex));
                partitionIndex++;
            } else if (toIndex < requestIds.length) {
                partitionIndex = Columns.findLowerBound(column.lastIds(), requestIds[toIndex]);
            } else {
                partitionIndex = column.partitions().length;
            }
        }
        ranges.forEach(this::requestEntries);
        ranges.forEach(this::requestBlocks);
    }

    private void requestEntries(Range range) {
        WritePartition partition = range.rows.partition;
        if (isDense(range)) {
            column.file().prefetch(partition.position(), partition.getEndPosition());
            return;
        }
        for (int index = range.fromIndex; index < range.toIndex; index++) {
            int blockIndex = partition.estimateBlock(requestIds[index]);
            column.file()
                    .prefetch(range.rows.getEntryPosition(blockIndex), range.rows.getEntryPosition(blockIndex + 1));
        }
    }

    private void requestBlocks(Range range) {
        RowCursor rows = range.rows;
        WritePartition partition = rows.partition;
        int firstCandidate = candidates.size();
        int estimateError = 0;
        for (int index = range.fromIndex; index < range.toIndex; index++) {
            long requestId = requestIds[index];
            int estimate = partition.estimateBlock(requestId);
            int blockIndex = rows.findBlock(
                    requestId, Math.clamp((long) estimate + estimateError, 0, partition.blockCount() - 1));
            estimateError = blockIndex - estimate;
            boolean continues = rows.mayContain(blockIndex, requestId);
            while (continues) {
                candidates.add(new Candidate(rows, blockIndex, requestId));
                continues = rows.getLastId(blockIndex++) == requestId
                        && blockIndex < partition.blockCount()
                        && rows.mayContain(blockIndex, requestId);
            }
        }
        if (!isDense(range) && candidates.size() > firstCandidate) {
            column.file().prefetch(partition.position() + partition.blockBytes(), partition.getDirectoryPosition());
            for (Candidate candidate : candidates.subList(firstCandidate, candidates.size())) {
                rows.prefetchBlock(candidate.blockIndex);
            }
        }
    }

    private static boolean isDense(Range range) {
        return (long) (range.toIndex - range.fromIndex) * DENSE_BYTES_PER_ID >= range.rows.partition.blockBytes();
    }
}
