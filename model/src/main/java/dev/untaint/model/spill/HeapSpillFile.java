package dev.untaint.model.spill;

import java.nio.ByteBuffer;

/** The spill file of a store or a budget that is itself only in memory, as in tests and simulations. */
public final class HeapSpillFile implements SpillFile {
    @Override
    public ByteBuffer allocate(int byteCount) {
        return ByteBuffer.allocate(byteCount);
    }

    @Override
    public void delete() {}
}
