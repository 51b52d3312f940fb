package dev.untaint.replication;

import java.util.zip.CRC32C;

/**
 * Where the parity file of an immutable file of {@code fileBytes} has its parts. The file is divided into stripes of
 * pages, and page {@code i} belongs to lane {@code i % 16} of its stripe. A page is the XOR of its lane's parity and
 * its lane's other pages, so up to 64 KiB of consecutive pages can be restored. A short page counts as padded with
 * zeros.
 *
 * <pre>
 * for each stripe: | CRC32C of each page (4) | XOR of the pages of each lane, cut to the stripe's length |
 * </pre>
 */
record ParityLayout(long fileBytes) {
    static final int PAGE_BYTES = 4 << 10;
    static final int LANE_COUNT = 16;
    static final int STRIPE_PAGES = 2048;
    static final int PARITY_BYTES = LANE_COUNT * PAGE_BYTES;
    static final int STRIPE_BYTES = STRIPE_PAGES * PAGE_BYTES;

    static int computeChecksum(byte[] page, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(page, 0, length);
        return (int) checksum.getValue();
    }

    static void addToParity(byte[] parity, byte[] page, int length) {
        for (int index = 0; index < length; index++) {
            parity[index] = (byte) (parity[index] ^ page[index]);
        }
    }

    long getPageCount() {
        return Math.ceilDiv(fileBytes, PAGE_BYTES);
    }

    int getPageLength(long page) {
        return Math.clamp(fileBytes - page * PAGE_BYTES, 0, PAGE_BYTES);
    }

    long getFirstPageOfLane(long page) {
        return page - page % STRIPE_PAGES + page % LANE_COUNT;
    }

    long getEndPageOfStripe(long page) {
        return Math.min(getPageCount(), page - page % STRIPE_PAGES + STRIPE_PAGES);
    }

    long getChecksumPosition(long page) {
        return page / STRIPE_PAGES * PARITY_BYTES + page * Integer.BYTES;
    }

    long getParityPosition(long page) {
        return getChecksumPosition(getEndPageOfStripe(page) - 1) + Integer.BYTES + page % LANE_COUNT * PAGE_BYTES;
    }

    long getParityFileBytes() {
        return getPageCount() * Integer.BYTES
                + fileBytes / STRIPE_BYTES * PARITY_BYTES
                + Math.min(fileBytes % STRIPE_BYTES, PARITY_BYTES);
    }
}
