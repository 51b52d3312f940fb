package dev.untaint.faults;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiPredicate;
import org.apache.lucene.tests.mockfile.FilterPath;
import org.jspecify.annotations.Nullable;

/**
 * A directory tree whose operations can fail, and that loses what was not fsynced at a power loss. It sees all calls
 * of {@code java.nio.file}, also those of libraries, but not those of native code. The JVM needs {@link
 * FaultyFileSystemProvider} as its default provider. Thread-safe: operations run one at a time.
 */
public final class FaultyDisk implements AutoCloseable {
    /** What happens to the selected operation. */
    public enum Fault {
        /** It fails. As in Linux, a failed fsync marks the dirty pages as clean without storing them. */
        ERROR,
        /** It fails, and so does every operation until {@link FaultyDisk#restorePower}. */
        POWER_LOSS,
        /** A read returns, or a write stores, one wrong bit. Other operations are not counted. */
        BIT_FLIP
    }

    interface Action<T> {
        T run(boolean flipsBit) throws IOException;
    }

    private static final List<FaultyDisk> MOUNTED = new CopyOnWriteArrayList<>();

    final DurableImage image;
    final Random random;
    private final Path root;
    private BiPredicate<FileOperation, String> filter = (_, _) -> false;
    private @Nullable Fault pendingFault;
    private int remainingCount;
    private boolean hasPower = true;
    private String lastFault = "no fault";

    private FaultyDisk(Path root, long seed) throws IOException {
        this.root = root;
        random = new Random(seed);
        image = new DurableImage(root);
    }

    /** Creates the directory {@code root}, and a sibling for internal use. */
    public static FaultyDisk mount(Path root, long seed) throws IOException {
        if (!(root.getFileSystem().provider() instanceof FaultyFileSystemProvider)) {
            throw new IllegalStateException("the JVM needs -Djava.nio.file.spi.DefaultFileSystemProvider="
                    + FaultyFileSystemProvider.class.getName());
        }
        FaultyDisk disk = new FaultyDisk(Files.createDirectory(FilterPath.unwrap(root.toAbsolutePath())), seed);
        MOUNTED.add(disk);
        return disk;
    }

    /** {@code path} belongs to the underlying file system. */
    static @Nullable FaultyDisk findDisk(Path path) {
        return MOUNTED.stream()
                .filter(disk -> path.startsWith(disk.root))
                .findFirst()
                .orElse(null);
    }

    /** Injects {@code fault} once, after {@code skippedCount} operations that {@code newFilter} selects. */
    public synchronized void scheduleFault(
            Fault fault, int skippedCount, BiPredicate<FileOperation, String> newFilter) {
        pendingFault = fault;
        remainingCount = skippedCount;
        filter = newFilter;
    }

    public synchronized boolean hasPendingFault() {
        return pendingFault != null;
    }

    /** Returns whether the scheduled fault had not been injected yet. */
    public synchronized boolean cancelFault() {
        boolean wasPending = hasPendingFault();
        pendingFault = null;
        return wasPending;
    }

    /** Fails every further operation, so that the code under test cannot save anything while it is closed. */
    public synchronized void cutPower() {
        hasPower = false;
    }

    /** Replaces the tree with one that a power loss could have left. No file may be in use. */
    public synchronized void restorePower() throws IOException {
        image.restoreTree(random);
        hasPower = true;
    }

    @Override
    public void close() {
        MOUNTED.remove(this);
    }

    /** Describes the last injected fault. */
    @Override
    public synchronized String toString() {
        return lastFault;
    }

    synchronized <T> T runOperation(FileOperation operation, Path path, Action<T> action, Runnable errorListener)
            throws IOException {
        Fault fault = takeFault(operation, path);
        hasPower &= fault != Fault.POWER_LOSS;
        if (!hasPower) {
            throw new FileSystemException(path.toString(), null, "injected power loss");
        }
        if (fault == Fault.ERROR) {
            errorListener.run();
            throw new FileSystemException(path.toString(), null, "injected " + operation.errorMessage);
        }
        return action.run(fault == Fault.BIT_FLIP);
    }

    <T> T runOperation(FileOperation operation, Path path, Action<T> action) throws IOException {
        return runOperation(operation, path, action, () -> {});
    }

    private @Nullable Fault takeFault(FileOperation operation, Path path) {
        Fault fault = pendingFault;
        boolean isTransfer = operation == FileOperation.READ || operation == FileOperation.WRITE;
        if (fault == null
                || (fault == Fault.BIT_FLIP && !isTransfer)
                || !filter.test(operation, String.valueOf(path.getFileName()))
                || remainingCount-- > 0) {
            return null;
        }
        pendingFault = null;
        lastFault = fault + " at " + operation + " of " + path;
        return fault;
    }
}
