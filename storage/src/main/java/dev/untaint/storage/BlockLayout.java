package dev.untaint.storage;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * Where a history file has the blocks of its body, and their checksums. The last block may be short.
 *
 * <pre>
 * version 2: | block of 128 bytes | checksum (4) | block | checksum | ... | footer |
 * version 1: | blocks of 4 KiB | the CRC32C of each block (4) | footer |
 * footer:    | body length (8) | magic (4) | version (4) | CRC32C of these three (4) |
 * </pre>
 *
 * <p>In version 2, a block's CRC32C is combined with its index and the file's name, which detects a valid block at the
 * wrong address. journal/storage-faults.md compares block sizes.
 */
record BlockLayout(int version, int blockShift) {
    static final BlockLayout VERSION_1 = new BlockLayout(1, 12);
    static final BlockLayout CURRENT = new BlockLayout(2, 7);
    static final int FOOTER_BYTES = 20;

    private static final int MAGIC = 0x53484E55;

    static int computeChecksum(byte[] bytes, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }

    static int computeSalt(Path file) {
        return file.getFileName().toString().hashCode();
    }

    static byte[] createFooter(long bodyBytes, int version) {
        ByteBuffer footer = ByteBuffer.allocate(FOOTER_BYTES).order(LITTLE_ENDIAN);
        footer.putLong(bodyBytes).putInt(MAGIC).putInt(version);
        return footer.putInt(computeChecksum(footer.array(), 0, footer.position()))
                .array();
    }

    int getBlockBytes() {
        return 1 << blockShift;
    }

    /** Returns where the byte at {@code bodyPosition} lies within its block. */
    int getBlockOffset(long bodyPosition) {
        return (int) bodyPosition & (getBlockBytes() - 1);
    }

    int getBlockLength(long block, long bodyBytes) {
        return (int) Math.min(getBlockBytes(), bodyBytes - (block << blockShift));
    }

    long countBlocks(long bodyBytes) {
        return Math.ceilDiv(bodyBytes, getBlockBytes());
    }

    long getBlockPosition(long block) {
        return (block << blockShift) + (version == 1 ? 0 : block * Integer.BYTES);
    }

    long getChecksumPosition(long block, long bodyBytes) {
        return version == 1
                ? bodyBytes + block * Integer.BYTES
                : getBlockPosition(block) + getBlockLength(block, bodyBytes);
    }

    long getFooterPosition(long bodyBytes) {
        return bodyBytes + countBlocks(bodyBytes) * Integer.BYTES;
    }

    int computeBlockChecksum(int salt, long block, byte[] bytes, int offset, int length) {
        return computeChecksum(bytes, offset, length) ^ (version == 1 ? 0 : salt + (int) block);
    }
}
