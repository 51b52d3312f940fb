package dev.untaint.replication;

import static dev.untaint.replication.ParityLayout.LANE_COUNT;
import static dev.untaint.replication.ParityLayout.PAGE_BYTES;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/**
 * Restores pages of {@code file} from {@code parityFile}. It writes only content that matches the page's checksum, so a
 * crash, a read error or a corrupt parity file never makes the file worse.
 */
record PageRepairer(FileChannel file, FileChannel parityFile, ParityLayout layout) {
    /** Returns how many pages of the range were restored and fsynced, or throws if one cannot be. */
    int repairRange(long position, long byteCount) throws IOException {
        int repairedCount = 0;
        long endPage = Math.min(layout.getPageCount(), Math.ceilDiv(position + byteCount, PAGE_BYTES));
        for (long page = position / PAGE_BYTES; page < endPage; page++) {
            int checksum = ByteBuffer.wrap(readFully(parityFile, layout.getChecksumPosition(page), Integer.BYTES))
                    .getInt();
            if (!isIntact(page, checksum)) {
                restorePage(page, checksum);
                repairedCount++;
            }
        }
        if (repairedCount > 0) {
            file.force(true);
        }
        return repairedCount;
    }

    private boolean isIntact(long page, int checksum) {
        try {
            return ParityLayout.computeChecksum(readPage(page), layout.getPageLength(page)) == checksum;
        } catch (IOException _) {
            // A disk replaces an unreadable sector when it is written.
            return false;
        }
    }

    private void restorePage(long page, int checksum) throws IOException {
        int length = layout.getPageLength(page);
        byte[] content = readFully(parityFile, layout.getParityPosition(page), length);
        for (long other = layout.getFirstPageOfLane(page);
                other < layout.getEndPageOfStripe(page);
                other += LANE_COUNT) {
            if (other != page) {
                ParityLayout.addToParity(content, readPage(other), Math.min(length, layout.getPageLength(other)));
            }
        }
        if (ParityLayout.computeChecksum(content, length) != checksum) {
            throw new IOException("page " + page + " is not the only corrupt one of its lane");
        }
        for (ByteBuffer buffer = ByteBuffer.wrap(content); buffer.hasRemaining(); ) {
            file.write(buffer, page * PAGE_BYTES + buffer.position());
        }
    }

    private byte[] readPage(long page) throws IOException {
        return readFully(file, page * PAGE_BYTES, layout.getPageLength(page));
    }

    private static byte[] readFully(FileChannel channel, long position, int length) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(length);
        while (buffer.hasRemaining()) {
            if (channel.read(buffer, position + buffer.position()) < 0) {
                throw new EOFException("the file ends before byte " + (position + length));
            }
        }
        return buffer.array();
    }
}
