package dev.untaint.faults;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.AccessMode;
import java.nio.file.CopyOption;
import java.nio.file.DirectoryStream;
import java.nio.file.LinkOption;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.spi.FileSystemProvider;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.lucene.tests.mockfile.FilterFileSystemProvider;
import org.apache.lucene.tests.mockfile.FilterPath;

/**
 * Passes the operations below the root of each {@link FaultyDisk} through that disk. It must be the JVM's default
 * provider, because Ratis keeps its paths as {@link File}s.
 */
public final class FaultyFileSystemProvider extends FilterFileSystemProvider {
    private interface Change {
        void run() throws IOException;
    }

    public FaultyFileSystemProvider(FileSystemProvider builtIn) {
        super("file", builtIn.getFileSystem(URI.create("file:///")));
    }

    @Override
    public FilterPath wrapPath(Path path) {
        return new FilterPath(path, fileSystem) {
            @Override
            public File toFile() {
                return new File(toString());
            }
        };
    }

    @Override
    public FileChannel newFileChannel(Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes)
            throws IOException {
        Path file = toDelegate(path);
        FaultyDisk disk = FaultyDisk.findDisk(file);
        return disk == null
                ? super.newFileChannel(path, options, attributes)
                : disk.runOperation(
                        FileOperation.OPEN,
                        file,
                        _ -> new FaultyChannel(super.newFileChannel(path, options, attributes), disk, file));
    }

    @Override
    public SeekableByteChannel newByteChannel(
            Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes) throws IOException {
        return newFileChannel(path, options, attributes);
    }

    @Override
    public InputStream newInputStream(Path path, OpenOption... options) throws IOException {
        return Channels.newInputStream(newFileChannel(path, Set.of(options)));
    }

    @Override
    public OutputStream newOutputStream(Path path, OpenOption... options) throws IOException {
        Set<OpenOption> all = new HashSet<>(
                options.length == 0
                        ? List.of(StandardOpenOption.CREATE, StandardOpenOption.TRUNCATE_EXISTING)
                        : List.of(options));
        all.add(StandardOpenOption.WRITE);
        return Channels.newOutputStream(newFileChannel(path, all));
    }

    @Override
    public DirectoryStream<Path> newDirectoryStream(Path path, DirectoryStream.Filter<? super Path> filter)
            throws IOException {
        return runOperation(FileOperation.LIST, path, _ -> super.newDirectoryStream(path, filter));
    }

    @Override
    public <A extends BasicFileAttributes> A readAttributes(Path path, Class<A> type, LinkOption... options)
            throws IOException {
        return runOperation(FileOperation.STAT, path, _ -> super.readAttributes(path, type, options));
    }

    @Override
    public void checkAccess(Path path, AccessMode... modes) throws IOException {
        runOperation(FileOperation.STAT, path, _ -> {
            super.checkAccess(path, modes);
            return true;
        });
    }

    @Override
    public void createDirectory(Path path, FileAttribute<?>... attributes) throws IOException {
        changeDirectory(path, () -> {
            super.createDirectory(path, attributes);
            FaultyDisk disk = FaultyDisk.findDisk(toDelegate(path));
            if (disk != null) {
                disk.image.addDirectory(toDelegate(path));
            }
        });
    }

    @Override
    public void createLink(Path link, Path existing) throws IOException {
        changeDirectory(link, () -> super.createLink(link, existing));
    }

    @Override
    public void copy(Path source, Path target, CopyOption... options) throws IOException {
        changeDirectory(target, () -> super.copy(source, target, options));
    }

    @Override
    public void move(Path source, Path target, CopyOption... options) throws IOException {
        changeDirectory(target, () -> super.move(source, target, options));
    }

    @Override
    public void delete(Path path) throws IOException {
        changeDirectory(path, () -> super.delete(path));
    }

    @Override
    public boolean deleteIfExists(Path path) throws IOException {
        return runOperation(FileOperation.CHANGE_DIRECTORY, path, _ -> super.deleteIfExists(path));
    }

    private void changeDirectory(Path path, Change change) throws IOException {
        runOperation(FileOperation.CHANGE_DIRECTORY, path, _ -> {
            change.run();
            FaultyDisk disk = FaultyDisk.findDisk(toDelegate(path));
            if (disk != null) {
                disk.image.markNameDirty(toDelegate(path));
            }
            return true;
        });
    }

    private <T> T runOperation(FileOperation operation, Path path, FaultyDisk.Action<T> action) throws IOException {
        FaultyDisk disk = FaultyDisk.findDisk(toDelegate(path));
        return disk == null ? action.run(false) : disk.runOperation(operation, toDelegate(path), action);
    }
}
