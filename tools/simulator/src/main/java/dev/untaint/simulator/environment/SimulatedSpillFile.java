package dev.untaint.simulator.environment;

import dev.untaint.model.spill.SpillFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A spill file on the heap. Its deletion overwrites its buffers, so that a later read gives a wrong result. */
public final class SimulatedSpillFile implements SpillFile {
    private static final byte DELETED_BYTE = (byte) 0xA5;

    private final List<byte[]> extents = new ArrayList<>();
    private final Runnable onAllocation;

    public SimulatedSpillFile(Runnable onAllocation) {
        this.onAllocation = onAllocation;
    }

    @Override
    public synchronized ByteBuffer allocate(int byteCount) {
        onAllocation.run();
        extents.add(new byte[byteCount]);
        return ByteBuffer.wrap(extents.getLast());
    }

    @Override
    public synchronized void delete() {
        extents.forEach(extent -> Arrays.fill(extent, DELETED_BYTE));
        extents.clear();
    }
}
