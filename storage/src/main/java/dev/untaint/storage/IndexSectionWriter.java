package dev.untaint.storage;

import java.io.IOException;
import java.util.List;

/** Writes one index of a run in a single pass and in constant memory, in the layout of {@link SectionHeader}. */
final class IndexSectionWriter {
    private final SectionHeader header;
    private final long basePosting;
    private final FileOutput.Section filter;
    private final FileOutput.Section radixTable;
    private final FileOutput.Section blockTable;
    private final FileOutput.Section blocks;
    private long filterWordIndex;
    private long filterWord;
    private long nextSlot;
    private int blockCount;

    IndexSectionWriter(FileOutput output, SectionHeader header, long startOffset) {
        this.header = header;
        this.basePosting = startOffset << 1;
        this.filter = output.createSection(header.position());
        this.radixTable = output.createSection(header.getRadixTablePosition());
        this.blockTable = output.createSection(header.getBlockTablePosition());
        this.blocks = output.createSection(header.getBlocksPosition());
    }

    /** Returns the header with the exact number of keys. */
    SectionHeader write(PostingCursor cursor) throws IOException {
        long keyCount = 0;
        long previousKey = 0;
        long previousPosting = 0;
        for (long index = 0; cursor.next(); index++) {
            long key = cursor.getKey();
            long posting = cursor.getPosting();
            if (index == 0 || key != previousKey) {
                keyCount++;
                advanceFilter(header.getFilterWord(key));
                filterWord |= SectionHeader.getFilterMask(key);
            }
            if (index % SectionHeader.BLOCK_POSTINGS == 0) {
                addBlockEntry(key, header.getSlot(key));
                previousKey = key;
                previousPosting = basePosting;
            }
            BlockCursor.writePosting(blocks.getWriter(), key - previousKey, posting - previousPosting);
            previousKey = key;
            previousPosting = posting;
        }
        advanceFilter(header.filterWords());
        addBlockEntry(0, header.getSlotCount());
        for (FileOutput.Section section : List.of(filter, radixTable, blockTable, blocks)) {
            section.flush();
        }
        return header.withKeyCount(keyCount);
    }

    long getEndPosition() {
        return SectionHeader.alignToLong(blocks.getPosition());
    }

    private void advanceFilter(long wordIndex) throws IOException {
        for (; filterWordIndex < wordIndex; filterWordIndex++) {
            filter.writeLong(filterWord);
            filterWord = 0;
        }
    }

    private void addBlockEntry(long firstKey, long slot) throws IOException {
        for (; nextSlot <= slot; nextSlot++) {
            radixTable.writeInt(blockCount);
        }
        blockTable.writeLong(firstKey);
        blockTable.writeLong(blocks.getPosition());
        blockCount++;
    }
}
