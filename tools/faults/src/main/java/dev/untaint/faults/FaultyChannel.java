package dev.untaint.faults;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.Path;
import org.apache.lucene.tests.mockfile.FilterFileChannel;

/** A file or directory that is open on a {@link FaultyDisk}. Its fsync changes only the disk's image. */
final class FaultyChannel extends FilterFileChannel {
    private final FaultyDisk disk;
    private final Path path;
    private final DurableImage.Inode inode;

    FaultyChannel(FileChannel delegate, FaultyDisk disk, Path path) throws IOException {
        super(delegate);
        this.disk = disk;
        this.path = path;
        inode = disk.image.getInode(path);
    }

    @Override
    public int read(ByteBuffer target) throws IOException {
        long position = position();
        int byteCount = read(target, position);
        position(position + Math.max(0, byteCount));
        return byteCount;
    }

    @Override
    public int read(ByteBuffer target, long position) throws IOException {
        return disk.runOperation(FileOperation.READ, path, flipsBit -> {
            int byteCount = delegate.read(target, position);
            if (flipsBit && byteCount > 0) {
                flipBit(target.slice(target.position() - byteCount, byteCount));
            }
            return byteCount;
        });
    }

    @Override
    public int write(ByteBuffer source) throws IOException {
        long position = position();
        int byteCount = write(source, position);
        position(position + byteCount);
        return byteCount;
    }

    @Override
    public int write(ByteBuffer source, long position) throws IOException {
        return disk.runOperation(FileOperation.WRITE, path, flipsBit -> {
            ByteBuffer copy = ByteBuffer.allocate(source.remaining())
                    .put(source.duplicate())
                    .flip();
            if (flipsBit && copy.hasRemaining()) {
                flipBit(copy);
            }
            int byteCount = delegate.write(copy, position);
            source.position(source.position() + byteCount);
            inode.markDirty(position, byteCount);
            return byteCount;
        });
    }

    @Override
    public long write(ByteBuffer[] sources, int offset, int length) {
        throw new UnsupportedOperationException("a faulty disk does not track gathering writes");
    }

    @Override
    public long transferFrom(ReadableByteChannel source, long position, long count) {
        throw new UnsupportedOperationException("a faulty disk does not track transfers");
    }

    @Override
    public FileChannel truncate(long size) throws IOException {
        return disk.runOperation(FileOperation.WRITE, path, _ -> super.truncate(size));
    }

    @Override
    public void force(boolean metadata) throws IOException {
        FaultyDisk.Action<Boolean> sync = _ -> {
            disk.image.syncInode(inode, path);
            return true;
        };
        disk.runOperation(FileOperation.SYNC, path, sync, inode::dropDirtyPages);
    }

    @Override
    public MemorySegment map(MapMode mode, long position, long size, Arena arena) throws IOException {
        return disk.runOperation(FileOperation.MAP, path, _ -> delegate.map(mode, position, size, arena));
    }

    private void flipBit(ByteBuffer bytes) {
        int index = disk.random.nextInt(bytes.limit());
        bytes.put(index, (byte) (bytes.get(index) ^ (1 << disk.random.nextInt(Byte.SIZE))));
    }
}
