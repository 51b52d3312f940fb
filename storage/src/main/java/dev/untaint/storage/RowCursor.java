package dev.untaint.storage;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.id.IdCodec;
import org.jspecify.annotations.Nullable;

/** Searches the directory of a {@link WritePartition}, and decodes the rows of its blocks. Not thread-safe. */
final class RowCursor {
    private record Template(int streamId, long minPosition, byte[] bytes) {}

    /** The current row. Until {@link #completeRow}, only its request id and its offset are valid. */
    final WriteRow row = new WriteRow();

    final MappedFile file;
    final WritePartition partition;

    private final long directoryPosition;
    private final ReadBuffer block = new ReadBuffer();
    private @Nullable Template[] templates = new Template[0];
    private int templateIndex;

    /** How far the result of the last search was from its estimate. */
    private int estimateError;

    RowCursor(MappedFile file, WritePartition partition) {
        this.file = file;
        this.partition = partition;
        directoryPosition = partition.getDirectoryPosition();
    }

    long getEntryPosition(int blockIndex) {
        return directoryPosition + (long) blockIndex * WritePartition.ENTRY_WORDS * Long.BYTES;
    }

    long getLastId(int blockIndex) {
        return getWord(blockIndex, WritePartition.LAST_ID_WORD);
    }

    /** Returns false only if the block has no row of {@code requestId}. */
    boolean mayContain(int blockIndex, long requestId) {
        long hash = WritePartition.computeHash(requestId);
        long mask = SectionHeader.getFilterMask(hash);
        return (getWord(blockIndex, WritePartition.getFilterWord(hash)) & mask) == mask;
    }

    /**
     * Returns the first block that ends with {@code requestId} or a later id, which must exist. The search starts at an
     * estimate, which is best after a search for a close id, and takes steps that double.
     */
    int findBlock(long requestId) {
        int evenEstimate = partition.estimateBlock(requestId);
        int estimate = Math.clamp((long) evenEstimate + estimateError, 0, partition.blockCount() - 1);
        int low = 0;
        int high = partition.blockCount() - 1;
        for (int probe = estimate, step = 1; low < high; step *= 2) {
            probe = probe < low || probe >= high + (step == 1 ? 1 : 0) ? (low + high) >>> 1 : probe;
            if (getLastId(probe) < requestId) {
                low = probe + 1;
                probe += step;
            } else {
                high = probe;
                probe -= step;
            }
        }
        estimateError = low - evenEstimate;
        return low;
    }

    void prefetchBlock(int blockIndex) {
        long range = getWord(blockIndex, WritePartition.RANGE_WORD);
        long position = partition.position() + (int) range;
        file.prefetch(position, position + (range >>> Integer.SIZE));
    }

    /** Moves before the first row of a block. */
    void loadBlock(int blockIndex) {
        long range = getWord(blockIndex, WritePartition.RANGE_WORD);
        block.load(file, partition.position() + (int) range, (int) (range >>> Integer.SIZE));
        row.requestId = partition.firstId();
        row.offset = partition.firstOffset();
    }

    /** Moves to the next row of the block, or returns false after its last. */
    boolean next() {
        ByteReader reader = block.reader;
        if (!reader.hasRemaining()) {
            return false;
        }
        row.requestId = IdCodec.readId(reader, row.requestId);
        row.offset += reader.readSigned();
        templateIndex = (int) reader.readUnsigned();
        row.values.read(reader);
        return true;
    }

    WriteRow completeRow() {
        if (templates.length == 0) {
            templates = new Template[partition.templateCount()];
        }
        Template template = templates[templateIndex];
        if (template == null) {
            ByteReader reader = new ByteReader(file.readBytes(
                    partition.position() + file.getInt(partition.getTablePosition(templateIndex)),
                    partition.position() + file.getInt(partition.getTablePosition(templateIndex + 1))));
            template = new Template((int) reader.readUnsigned(), reader.readUnsigned(), reader.readBytes());
            templates[templateIndex] = template;
        }
        row.streamId = template.streamId;
        row.minPosition = template.minPosition;
        row.template.wrap(template.bytes, 0, template.bytes.length);
        return row;
    }

    private long getWord(int blockIndex, int word) {
        return file.getLong(getEntryPosition(blockIndex) + (long) word * Long.BYTES);
    }
}
