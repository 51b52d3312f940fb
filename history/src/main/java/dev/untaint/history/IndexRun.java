package dev.untaint.history;

import dev.untaint.core.codec.ByteReader;
import dev.untaint.core.codec.Codec;
import dev.untaint.core.codec.Codecs;
import dev.untaint.core.history.CorruptHistoryException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * A file with all indexes of a range of offsets.
 *
 * <pre>
 * body: | one section per {@link IndexType} | header | padding | the header's position (8) |
 * </pre>
 */
final class IndexRun extends HistoryFile implements PostingSource {
    static final String EXTENSION = "index";

    private record Header(long startOffset, long endOffset, List<SectionHeader> sections) {}

    private static final Codec<Header> HEADER_CODEC = Codecs.get(Header.class);

    private final IndexSection[] sections;

    IndexRun(MappedFile file, long startOffset, long endOffset) {
        super(file, startOffset, endOffset);
        long limit = file.getBodyBytes() - Long.BYTES;
        Header header = HEADER_CODEC.read(new ByteReader(file.readBytes(file.getLong(limit), limit)));
        if (header.startOffset != startOffset || header.endOffset != endOffset) {
            throw new CorruptHistoryException(
                    file.getPath() + " has offsets " + header.startOffset + " to " + header.endOffset);
        }
        sections = header.sections.stream()
                .map(section -> new IndexSection(file, section, startOffset))
                .toArray(IndexSection[]::new);
    }

    static void write(FileOutput output, long startOffset, long endOffset, Function<IndexType, SortedPostings> inputs)
            throws IOException {
        List<SectionHeader> headers = new ArrayList<>();
        long position = 0;
        for (IndexType type : IndexType.values()) {
            SortedPostings input = inputs.apply(type);
            IndexSectionWriter writer =
                    new IndexSectionWriter(output, SectionHeader.create(position, type, input), startOffset);
            headers.add(writer.write(input.cursor()));
            position = writer.getEndPosition();
        }
        byte[] header = HEADER_CODEC.encode(new Header(startOffset, endOffset, headers));
        output.write(position, header, header.length);
        FileOutput.Section trailer = output.createSection(SectionHeader.alignToLong(position + header.length));
        trailer.writeLong(position);
        trailer.flush();
    }

    IndexSection getSection(IndexType type) {
        return sections[type.ordinal()];
    }

    /** Returns the last time tick that starts in this run, or a negative number. */
    long getMaxTick() {
        return getSection(IndexType.TIME).getHeader().maxKey();
    }

    @Override
    public void findPostings(Lookup lookup) {
        IndexSection section = getSection(lookup.type);
        BlockCursor cursor = lookup.cursor;
        boolean more = section.mayContain(lookup.key) && section.seek(cursor, lookup.key, lookup.fromOffset << 1);
        while (more) {
            more = cursor.getKey() == lookup.key && lookup.addPosting(cursor.getPosting()) && cursor.next();
        }
    }

    @Override
    public void findRequestWrites(long[] requestIds, Lookup lookup) {
        getSection(IndexType.REQUEST).findPostings(requestIds, lookup);
    }

    @Override
    public long findFirstOffset(long tick) {
        if (tick > getMaxTick()) {
            return NOT_FOUND;
        }
        IndexSection section = getSection(IndexType.TIME);
        BlockCursor cursor = new BlockCursor();
        boolean found = section.seek(cursor, Math.max(tick, section.getHeader().minKey()), 0);
        return found ? cursor.getPosting() >>> 1 : NOT_FOUND;
    }
}
