package dev.untaint.replication;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;

/** One replica of a {@link TestGroup}, with the faults that can be injected into it. */
final class TestReplica {
    private static final int PORT_COUNT = 8_000;

    /** Ports are not reused, because concurrent tests would take that of a stopped replica. */
    private static final AtomicInteger NEXT_PORT_INDEX = new AtomicInteger(new Random().nextInt(PORT_COUNT));

    private final int index;
    private final Path directory;
    private final ThreadPoolExecutor owner =
            new ThreadPoolExecutor(1, 1, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>());
    private final Thread ownerThread =
            CompletableFuture.supplyAsync(Thread::currentThread, owner).join();
    private final AtomicInteger factoryCallCount = new AtomicInteger();
    private final List<String> spareNames = new ArrayList<>(List.of("", "", ""));
    private volatile InetSocketAddress address = findFreeAddress();
    private volatile boolean isIsolated;
    private volatile boolean shouldFailFactory;
    private volatile Runnable factoryListener = () -> {};
    private volatile long freeBytes = Long.MAX_VALUE;
    private volatile @Nullable RecordingMachine machine;
    private volatile @Nullable RaftReplica log;

    TestReplica(int index, Path directory) {
        this.index = index;
        this.directory = directory;
    }

    /** Picks a port below the ephemeral range, so that no connection takes it while the replica is stopped. */
    static InetSocketAddress findFreeAddress() {
        for (int attempt = 0; attempt < 100; attempt++) {
            int port = 1024 + NEXT_PORT_INDEX.getAndIncrement() % PORT_COUNT;
            try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
                return (InetSocketAddress) socket.getLocalSocketAddress();
            } catch (IOException inUse) {
                // The next attempt picks another port.
            }
        }
        throw new IllegalStateException("no free port after 100 attempts");
    }

    void start(ReplicaOptions options) throws IOException {
        log = ReplicaSupervisor.start(
                options, owner, (_, working, checkpoint) -> createMachine(working, checkpoint), () -> freeBytes);
    }

    void stop() {
        if (log != null) {
            log.close();
        }
        log = null;
        machine = null;
    }

    void close() {
        stop();
        owner.close();
    }

    int getIndex() {
        return index;
    }

    /** Returns what this replica knows of replacements, as a mutable list. */
    List<String> getSpareNames() {
        return spareNames;
    }

    Path getDirectory() {
        return directory;
    }

    InetSocketAddress getAddress() {
        return address;
    }

    void changeAddress() {
        address = findFreeAddress();
    }

    boolean isRunning() {
        return log != null;
    }

    RaftReplica getLog() {
        return Objects.requireNonNull(log);
    }

    RecordingMachine getMachine() {
        return Objects.requireNonNull(machine);
    }

    ThreadPoolExecutor getOwner() {
        return owner;
    }

    List<Long> getIds() {
        RecordingMachine current = machine;
        return current == null ? List.of() : current.getIds();
    }

    long getLeaderTerm() {
        RecordingMachine current = machine;
        return current == null ? 0 : current.getLeaderTerm();
    }

    int getFactoryCallCount() {
        return factoryCallCount.get();
    }

    boolean isIsolated() {
        return isIsolated;
    }

    void setIsolated(boolean isIsolated) {
        this.isIsolated = isIsolated;
    }

    void setFreeBytes(long freeBytes) {
        this.freeBytes = freeBytes;
    }

    void setFactoryFailing(boolean shouldFail) {
        shouldFailFactory = shouldFail;
    }

    void setFactoryListener(Runnable factoryListener) {
        this.factoryListener = factoryListener;
    }

    void wipeDisk() throws IOException {
        DurableFiles.recreateDirectory(directory);
    }

    void backUpDisk() throws IOException {
        copyDirectory(directory, getBackupDirectory());
    }

    /** Leaves this stopped replica's files as a checkpoint transfer from {@code source} does. */
    void installCheckpointOf(TestReplica source) throws IOException {
        FileUtils.deleteFully(directory.resolve("log"));
        copyDirectory(source.directory.resolve("checkpoints"), directory.resolve("checkpoints"));
    }

    private static void copyDirectory(Path source, Path target) throws IOException {
        FileUtils.deleteFully(target);
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }

    void rollBackDisk() throws IOException {
        FileUtils.deleteFully(directory);
        Files.move(getBackupDirectory(), directory);
    }

    /** Returns the files whose path below the data directory matches {@code pattern}, sorted by name. */
    List<Path> findFiles(String pattern) throws IOException {
        List<Path> files = new ArrayList<>();
        Files.walkFileTree(directory, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path path, BasicFileAttributes attributes) {
                if (directory.relativize(path).toString().matches(pattern)) {
                    files.add(path);
                }
                return FileVisitResult.CONTINUE;
            }

            // A running replica renames and deletes files during the walk.
            @Override
            public FileVisitResult visitFileFailed(Path path, IOException error) throws IOException {
                return error instanceof NoSuchFileException
                        ? FileVisitResult.CONTINUE
                        : super.visitFileFailed(path, error);
            }
        });
        return files.stream().sorted().toList();
    }

    static void flipBit(Path file, long offset) throws IOException {
        try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
            content.seek(offset);
            int value = content.read();
            content.seek(offset);
            content.write(value ^ 0x10);
        }
    }

    private Path getBackupDirectory() {
        return directory.resolveSibling("backup-" + index);
    }

    private RecordingMachine createMachine(Path working, @Nullable Path checkpoint) throws IOException {
        factoryCallCount.incrementAndGet();
        factoryListener.run();
        if (shouldFailFactory) {
            throw new IOException("injected factory failure");
        }
        RecordingMachine created = new RecordingMachine(ownerThread, working, checkpoint);
        machine = created;
        return created;
    }
}
