package dev.untaint.history;

import dev.untaint.core.history.CorruptHistoryException;
import java.io.IOException;
import java.util.List;

/** A file whose body is the frames of its range, so a record's offset gives its position in the file. */
final class DataFile extends HistoryFile implements FrameSource {
    static final String EXTENSION = "data";

    DataFile(MappedFile file, long startOffset, long endOffset) {
        super(file, startOffset, endOffset);
        if (file.getBodyBytes() != endOffset - startOffset) {
            throw new CorruptHistoryException(file.getPath() + " has " + file.getBodyBytes() + " bytes of frames");
        }
    }

    /** Concatenates consecutive sources. */
    static void write(FileOutput output, List<? extends FrameSource> sources) throws IOException {
        byte[] buffer = new byte[FileOutput.BUFFER_BYTES];
        FileOutput.Section body = output.createSection(0);
        for (FrameSource source : sources) {
            for (long offset = source.getStartOffset(); offset < source.getEndOffset(); offset += buffer.length) {
                int length = (int) Math.min(buffer.length, source.getEndOffset() - offset);
                source.copyTo(offset, buffer, 0, length);
                body.getWriter().writeRaw(buffer, 0, length);
            }
        }
        body.flush();
    }

    @Override
    public void prefetch(long fromOffset, long toOffset) {
        getFile().prefetch(fromOffset - getStartOffset(), toOffset - getStartOffset());
    }

    @Override
    public void copyTo(long offset, byte[] target, int targetOffset, int length) {
        getFile().copyTo(offset - getStartOffset(), target, targetOffset, length);
    }
}
