package dev.untaint.replication;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a log segment of Ratis that is already in memory. The reader of Ratis throws the same exception for a failed
 * read as for invalid content. Not thread-safe.
 *
 * <pre>
 * segment: | header | entries | preallocated zeros |
 * entry:   | length: LEB128 | LogEntryProto | CRC32C of both: 4 bytes |
 * </pre>
 */
final class LogSegmentReader {
    private static final int HEADER_BYTES = SegmentedRaftLogFormat.getHeaderLength();
    private static final int SECTOR_BYTES = 512;

    private final byte[] content;
    private int validBytes;
    private int lastEntryStart;

    /** Where the last entry that was decoded ends according to its length, even if it is invalid. */
    private long entryEnd = HEADER_BYTES;

    LogSegmentReader(byte[] content) {
        this.content = content;
        if (SegmentedRaftLogFormat.matchHeader(content, 0, Math.min(HEADER_BYTES, content.length)) == HEADER_BYTES) {
            validBytes = HEADER_BYTES;
        }
    }

    /** Returns the next entry, or null unless it is valid and has {@code expectedIndex}. */
    @Nullable TermIndex readEntry(long expectedIndex) {
        LogEntryProto entry = readProto(expectedIndex);
        return entry == null ? null : TermIndex.valueOf(entry);
    }

    /** As {@link #readEntry}, with the entry's content. */
    @Nullable LogEntryProto readProto(long expectedIndex) {
        if (validBytes == 0) {
            return null;
        }
        try {
            entryEnd = Long.MAX_VALUE;
            CodedInputStream input = CodedInputStream.newInstance(content, validBytes, content.length - validBytes);
            int length = input.readRawVarint32();
            int start = validBytes + input.getTotalBytesRead();
            entryEnd = start + Integer.toUnsignedLong(length) + Integer.BYTES;
            if (entryEnd > content.length) {
                return null;
            }
            CRC32C checksum = new CRC32C();
            checksum.update(content, validBytes, start + length - validBytes);
            if ((int) checksum.getValue() != ByteBuffer.wrap(content).getInt(start + length)) {
                return null;
            }
            LogEntryProto entry = LogEntryProto.parser().parseFrom(content, start, length);
            if (entry.getIndex() != expectedIndex) {
                return null;
            }
            lastEntryStart = validBytes;
            validBytes = (int) entryEnd;
            return entry;
        } catch (IOException malformed) {
            return null;
        }
    }

    int getValidBytes() {
        return validBytes;
    }

    /** Returns the last entry that was read, with its length and its checksum. */
    byte[] copyLastEntry() {
        return Arrays.copyOfRange(content, lastEntryStart, validBytes);
    }

    /** Returns the header and the entries that have been read. */
    byte[] copyValidBytes() {
        return Arrays.copyOf(content, validBytes);
    }

    /** Returns whether anything but zeros follows the entries that have been read. */
    boolean hasRemainder() {
        return !isZero(validBytes, content.length);
    }

    /** Returns whether the invalid entry lacks a sector or its end, as after a crash during its write. */
    boolean isTorn() {
        if (entryEnd > content.length || isZero((int) entryEnd - 1, content.length)) {
            return true;
        }
        for (int sector = validBytes / SECTOR_BYTES * SECTOR_BYTES; sector < entryEnd; sector += SECTOR_BYTES) {
            if (isZero(Math.max(sector, validBytes), Math.min(sector + SECTOR_BYTES, content.length))) {
                return true;
            }
        }
        return false;
    }

    private boolean isZero(int fromIndex, int toIndex) {
        return SegmentedRaftLogFormat.isTerminator(content, fromIndex, toIndex - fromIndex);
    }
}
