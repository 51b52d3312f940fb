package dev.untaint.replication;

import static dev.untaint.replication.ParityLayout.LANE_COUNT;
import static dev.untaint.replication.ParityLayout.PAGE_BYTES;

import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Passes a file's bytes on to {@code target}, which stays open, and writes their parity file. Not thread-safe. */
final class ParityOutputStream extends OutputStream {
    private final OutputStream target;
    private final DataOutputStream parityOutput;
    private final ParityLayout layout;
    private final byte[][] lanes = new byte[LANE_COUNT][PAGE_BYTES];
    private final byte[] pageContent = new byte[PAGE_BYTES];
    private long page;
    private int pageLength;

    ParityOutputStream(OutputStream target, Path parityFile, ParityLayout layout) throws IOException {
        this.target = target;
        this.layout = layout;
        parityOutput = new DataOutputStream(
                new BufferedOutputStream(Files.newOutputStream(parityFile), ParityLayout.PARITY_BYTES));
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        target.write(bytes, offset, length);
        for (int copied = 0; copied < length; ) {
            int count = Math.min(length - copied, PAGE_BYTES - pageLength);
            System.arraycopy(bytes, offset + copied, pageContent, pageLength, count);
            copied += count;
            pageLength += count;
            if (pageLength >= layout.getPageLength(page)) {
                finishPage();
            }
        }
    }

    @Override
    public void close() throws IOException {
        parityOutput.close();
    }

    private void finishPage() throws IOException {
        parityOutput.writeInt(ParityLayout.computeChecksum(pageContent, pageLength));
        ParityLayout.addToParity(lanes[(int) (page % LANE_COUNT)], pageContent, pageLength);
        if (page + 1 == layout.getEndPageOfStripe(page)) {
            long firstPage = page - page % ParityLayout.STRIPE_PAGES;
            for (int lane = 0; lane < LANE_COUNT; lane++) {
                parityOutput.write(lanes[lane], 0, layout.getPageLength(firstPage + lane));
                Arrays.fill(lanes[lane], (byte) 0);
            }
        }
        page++;
        pageLength = 0;
    }
}
