package dev.untaint.storage;

import dev.untaint.storage.DirectReads.Mode;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of sorted request ids in the write column of one run, in the order of (id, offset). A partition with
 * many of the ids is read whole. For the others, it requests many ids' directory entries from the disk, then their
 * blocks, and only then decodes rows. Not thread-safe.
 */
final class WriteJoin {
    private static final int MAX_BATCH_PARTITIONS = 256;

    /** A partition is prefetched whole if it has an id for every so many bytes. */
    private static final int DENSE_BYTES_PER_ID = 8 << 10;

    /** The ids that fall into one partition. */
    private record Range(RowCursor rows, int fromIndex, int toIndex, Mode mode) {}

    private final Columns.Steps column;
    private final long[] requestIds;
    private final ArrayDeque<Range> ranges = new ArrayDeque<>();
    private int partitionIndex;
    private @Nullable Range current;
    private int idIndex;

    /** The block that the current range's cursor has loaded, or -1. */
    private int loadedBlock;

    /** The loaded block may have further rows of the id at {@link #idIndex}. */
    private boolean isMatching;

    /** The cursor's row has a later id than the last one searched. */
    private boolean hasUnmatchedRow;

    WriteJoin(Columns.Steps column, long[] requestIds) {
        this.column = column;
        this.requestIds = requestIds;
    }

    /** Returns the next row, valid until the next call, or null after the last. */
    @Nullable WriteRow readNext() {
        while (true) {
            Range range = current == null || idIndex == current.toIndex ? openNextRange() : current;
            if (range == null) {
                return null;
            }
            if (findNextRow(range.rows, requestIds[idIndex])) {
                return range.rows.completeRow();
            }
            idIndex++;
        }
    }

    private boolean findNextRow(RowCursor rows, long requestId) {
        isMatching = isMatching || enterBlock(rows, rows.findBlock(requestId), requestId);
        while (isMatching) {
            if (!hasUnmatchedRow && !rows.next()) {
                isMatching = rows.row.requestId == requestId
                        && loadedBlock + 1 < rows.partition.blockCount()
                        && enterBlock(rows, loadedBlock + 1, requestId);
                continue;
            }
            hasUnmatchedRow = rows.row.requestId > requestId;
            isMatching = !hasUnmatchedRow;
            if (rows.row.requestId == requestId) {
                return true;
            }
        }
        return false;
    }

    /** Loads a block unless it is loaded. Returns false instead if it has no row of {@code requestId}. */
    private boolean enterBlock(RowCursor rows, int blockIndex, long requestId) {
        if (blockIndex == loadedBlock) {
            return true;
        }
        if (!rows.mayContain(blockIndex, requestId)) {
            return false;
        }
        rows.loadBlock(blockIndex);
        loadedBlock = blockIndex;
        hasUnmatchedRow = false;
        return true;
    }

    private @Nullable Range openNextRange() {
        if (ranges.isEmpty()) {
            findRanges();
            ranges.stream().filter(this::requestEntries).toList().forEach(this::requestBlocks);
        }
        Range range = ranges.poll();
        current = range;
        if (range != null) {
            idIndex = range.fromIndex;
            loadedBlock = -1;
            if (range.mode == Mode.DIRECT) {
                column.file().readDirect(range.rows.partition.position(), range.rows.partition.getEndPosition());
            }
        }
        return range;
    }

    private void findRanges() {
        while (partitionIndex < column.partitions().length && ranges.size() < MAX_BATCH_PARTITIONS) {
            WritePartition partition = column.partitions()[partitionIndex];
            int fromIndex = Columns.findLowerBound(requestIds, partition.firstId());
            int toIndex = Columns.findLowerBound(requestIds, partition.lastId());
            toIndex += toIndex < requestIds.length && requestIds[toIndex] == partition.lastId() ? 1 : 0;
            if (toIndex > fromIndex) {
                Mode mode = column.file()
                        .selectReadMode(partition.position(), partition.getEndPosition(), toIndex - fromIndex);
                ranges.add(new Range(new RowCursor(column.file(), partition), fromIndex, toIndex, mode));
                partitionIndex++;
            } else if (toIndex < requestIds.length) {
                partitionIndex = Columns.findLowerBound(column.lastIds(), requestIds[toIndex]);
            } else {
                partitionIndex = column.partitions().length;
            }
        }
    }

    /** Returns whether the blocks of {@code range} must be requested one by one. */
    private boolean requestEntries(Range range) {
        WritePartition partition = range.rows.partition;
        if (range.mode != Mode.PAGES) {
            return false;
        }
        if ((long) (range.toIndex - range.fromIndex) * DENSE_BYTES_PER_ID >= partition.blockBytes()) {
            column.file().prefetch(partition.position(), partition.getEndPosition());
            return false;
        }
        for (int index = range.fromIndex; index < range.toIndex; index++) {
            int blockIndex = partition.estimateBlock(requestIds[index]);
            column.file()
                    .prefetch(range.rows.getEntryPosition(blockIndex), range.rows.getEntryPosition(blockIndex + 1));
        }
        return true;
    }

    private void requestBlocks(Range range) {
        RowCursor rows = range.rows;
        WritePartition partition = rows.partition;
        boolean needsTemplates = false;
        for (int index = range.fromIndex; index < range.toIndex; index++) {
            int blockIndex = rows.findBlock(requestIds[index]);
            if (rows.mayContain(blockIndex, requestIds[index])) {
                rows.prefetchBlock(blockIndex);
                needsTemplates = true;
            }
        }
        if (needsTemplates) {
            column.file().prefetch(partition.position() + partition.blockBytes(), partition.getDirectoryPosition());
        }
    }
}
