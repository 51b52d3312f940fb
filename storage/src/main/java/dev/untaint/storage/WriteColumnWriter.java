package dev.untaint.storage;

import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.id.IdCodec;
import dev.untaint.model.record.ByteSlice;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Writes the write column of a run in one pass and in constant memory, in the layout of {@link WritePartition}. */
final class WriteColumnWriter {
    private static final int BLOCK_ROWS = 16;
    private static final int FULL_PARTITION_BYTES = 512 << 10;

    /** The rows of one stream with equal templates. */
    private static final class Template {
        final ByteSlice bytes = new ByteSlice();
        int streamId;
        int index;
        long minPosition = Long.MAX_VALUE;

        @Override
        public int hashCode() {
            return (int) bytes.computeHash(streamId);
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Template template
                    && streamId == template.streamId
                    && bytes.contentEquals(template.bytes);
        }
    }

    private final FileOutput.Section output;
    private final List<WritePartition> partitions = new ArrayList<>();
    private final ByteWriter blocks = new ByteWriter();
    private final LongArrayList directory = new LongArrayList();
    private final Map<Template, Template> templates = new LinkedHashMap<>();
    private final Template searchKey = new Template();
    private final ByteWriter encodedTemplates = new ByteWriter();
    private final IntArrayList templateEnds = new IntArrayList();
    private final long[] entry = new long[WritePartition.ENTRY_WORDS];

    private long firstId;
    private long firstOffset;
    private long previousId;
    private long previousOffset;
    private int templateBytes;
    private int blockStart;
    private int blockRowCount;

    WriteColumnWriter(FileOutput.Section output) {
        this.output = output;
    }

    void addRow(WriteRow row) throws IOException {
        if (blocks.size() == 0) {
            firstId = row.requestId;
            firstOffset = row.offset;
        }
        if (blockRowCount++ == 0) {
            blockStart = blocks.size();
            previousId = firstId;
            previousOffset = firstOffset;
        }
        Template template = findOrAddTemplate(row);
        IdCodec.writeId(blocks, row.requestId, previousId);
        blocks.writeSigned(row.offset - previousOffset);
        blocks.writeUnsigned(template.index);
        template.minPosition = Math.min(template.minPosition, row.minPosition);
        row.values.writeTo(blocks);
        previousId = row.requestId;
        previousOffset = row.offset;
        long hash = WritePartition.computeHash(row.requestId);
        entry[WritePartition.getFilterWord(hash)] |= SectionHeader.getFilterMask(hash);
        if (blockRowCount == BLOCK_ROWS) {
            finishBlock();
        }
        if (blocks.size() + templateBytes >= FULL_PARTITION_BYTES) {
            writePartition();
        }
    }

    List<WritePartition> finish() throws IOException {
        if (blocks.size() > 0) {
            writePartition();
        }
        return partitions;
    }

    private Template findOrAddTemplate(WriteRow row) {
        searchKey.bytes.wrap(row.template);
        searchKey.streamId = row.streamId;
        Template template = templates.get(searchKey);
        if (template == null) {
            template = new Template();
            template.bytes.wrap(row.template.toByteArray(), 0, row.template.getLength());
            template.streamId = row.streamId;
            template.index = templates.size();
            templates.put(template, template);
            templateBytes += row.template.getLength();
        }
        return template;
    }

    private void finishBlock() {
        entry[WritePartition.LAST_ID_WORD] = previousId;
        entry[WritePartition.RANGE_WORD] = ((long) (blocks.size() - blockStart) << Integer.SIZE) | blockStart;
        directory.addElements(directory.size(), entry);
        Arrays.fill(entry, 0);
        blockRowCount = 0;
    }

    private void writePartition() throws IOException {
        if (blockRowCount > 0) {
            finishBlock();
        }
        for (Template template : templates.keySet()) {
            encodedTemplates.writeUnsigned(template.streamId);
            encodedTemplates.writeUnsigned(template.minPosition);
            template.bytes.writeTo(encodedTemplates);
            templateEnds.add(encodedTemplates.size());
        }
        partitions.add(new WritePartition(
                firstId,
                previousId,
                firstOffset,
                output.getPosition(),
                blocks.size(),
                directory.size() / WritePartition.ENTRY_WORDS,
                encodedTemplates.size(),
                templates.size()));
        output.write(blocks);
        output.write(encodedTemplates);
        output.padToLong();
        output.writeInt(blocks.size());
        for (int index = 0; index < templateEnds.size(); index++) {
            output.writeInt(blocks.size() + templateEnds.getInt(index));
        }
        output.padToLong();
        for (int index = 0; index < directory.size(); index++) {
            output.writeLong(directory.getLong(index));
        }
        blocks.clear();
        directory.clear();
        templates.clear();
        encodedTemplates.clear();
        templateEnds.clear();
        templateBytes = 0;
    }
}
