package dev.untaint.storage;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.record.Terms;
import dev.untaint.protocol.environment.CorruptHistoryException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A file with everything that is derived from the records of a range of offsets: indexes, timelines and write column.
 *
 * <pre>
 * body: | one section per {@link IndexType} | {@link Columns} | header | the columns' header | padding |
 *       | the header's position (8) |
 * </pre>
 *
 * <p>A run of version 1 has no columns, until {@link RunUpgrader} replaces it.
 */
final class IndexRun extends HistoryFile implements PostingSource {
    static final String EXTENSION = "index";

    private record Header(long startOffset, long endOffset, List<SectionHeader> sections) {}

    private static final Codec<Header> HEADER_CODEC = Codecs.get(Header.class);

    private final IndexSection[] sections;
    private final @Nullable Columns columns;

    IndexRun(MappedFile file, long startOffset, long endOffset) {
        super(file, startOffset, endOffset);
        long limit = file.getBodyBytes() - Long.BYTES;
        ByteReader reader = new ByteReader(file.readBytes(file.getLong(limit), limit));
        Header header = HEADER_CODEC.read(reader);
        columns = isVersion1() ? null : new Columns(file, Columns.Layout.readFrom(reader));
        if (header.startOffset != startOffset || header.endOffset != endOffset) {
            throw new CorruptHistoryException(
                    file.getPath() + " has offsets " + header.startOffset + " to " + header.endOffset);
        }
        sections = header.sections.stream()
                .map(section -> new IndexSection(file, section, startOffset))
                .toArray(IndexSection[]::new);
    }

    /** Without {@code columns}, it writes version 1. */
    static void write(
            FileOutput output,
            long startOffset,
            long endOffset,
            Function<IndexType, SortedPostings> inputs,
            Columns.@Nullable Input columns)
            throws IOException {
        List<SectionHeader> headers = new ArrayList<>();
        long position = 0;
        for (IndexType type : IndexType.values()) {
            SortedPostings input =
                    columns != null && type.isInTimelines() ? SortedPostings.createEmpty() : inputs.apply(type);
            IndexSectionWriter writer =
                    new IndexSectionWriter(output, SectionHeader.create(position, type, input), startOffset);
            headers.add(writer.write(input.cursor()));
            position = writer.getEndPosition();
        }
        FileOutput.Section rest = output.createSection(position);
        Columns.Layout layout = columns == null ? null : Columns.write(rest, columns);
        long headerPosition = rest.getPosition();
        HEADER_CODEC.write(rest.getWriter(), new Header(startOffset, endOffset, headers));
        if (layout != null) {
            layout.writeTo(rest.getWriter());
        }
        rest.padToLong();
        rest.writeLong(headerPosition);
        rest.flush();
    }

    /** Returns null for a run of version 1. */
    @Nullable Columns getColumns() {
        return columns;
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
        if (columns != null && lookup.type.isInTimelines()) {
            long term = lookup.type == IndexType.FIELD ? lookup.term : Terms.ofKeyScans(lookup.term);
            lookup.getTimelineReader().findPostings(columns, term, lookup);
            return;
        }
        IndexSection section = getSection(lookup.type);
        BlockCursor cursor = lookup.cursor;
        boolean more = section.mayContain(lookup.key) && section.seek(cursor, lookup.key, lookup.fromOffset << 1);
        while (more) {
            more = cursor.getKey() == lookup.key && lookup.addPosting(cursor.getPosting()) && cursor.next();
        }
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
