package dev.untaint.benchmarks.breakdown;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Follows the scheduler's counters of the threads of one node. It keeps their files open. Owned by one thread. */
final class ProcessThreads implements AutoCloseable {
    private static final class ThreadCounters {
        final ThreadKind kind;
        final FileChannel file;
        long runMicros;
        long queuedMicros;

        ThreadCounters(ThreadKind kind, FileChannel file) {
            this.kind = kind;
            this.file = file;
        }
    }

    private final String nodeName;
    private final boolean isLogNode;
    private final Path taskDirectory;
    private final Map<String, ThreadCounters> threads = new HashMap<>();
    private final ByteBuffer buffer = ByteBuffer.allocate(96);
    private final String[] runNames = new String[ThreadKind.values().length];
    private final String[] queuedNames = new String[ThreadKind.values().length];

    ProcessThreads(String nodeName, boolean isLogNode, Path processDirectory) {
        this.nodeName = nodeName;
        this.isLogNode = isLogNode;
        taskDirectory = processDirectory.resolve("task");
        for (ThreadKind kind : ThreadKind.values()) {
            runNames[kind.ordinal()] = Counters.getRunName(getOwner(), kind);
            queuedNames[kind.ordinal()] = Counters.getQueuedName(getOwner(), kind);
        }
    }

    String getOwner() {
        return isLogNode ? nodeName : Counters.SERVICES;
    }

    /** Returns whether the last sample found a thread. */
    boolean isAlive() {
        return !threads.isEmpty();
    }

    /**
     * Passes each counter's growth since the last call, {@code intervalMicros} ago, to {@code growths}.
     *
     * @return the growth of the event loop's run time
     */
    long sampleThreads(long intervalMicros, ObjLongConsumer<String> growths) {
        for (String id : Objects.requireNonNullElse(taskDirectory.toFile().list(), new String[0])) {
            threads.computeIfAbsent(id, this::openThread);
        }
        long loopMicros = 0;
        for (var iterator = threads.entrySet().iterator(); iterator.hasNext(); ) {
            Map.Entry<String, ThreadCounters> entry = iterator.next();
            ThreadCounters thread = entry.getValue();
            try {
                long runMicros = sampleThread(thread, growths);
                loopMicros += thread.kind == ThreadKind.EVENT_LOOP ? runMicros : 0;
                if (isLogNode && thread.kind == ThreadKind.BACKGROUND && isWaitingForDisk(entry.getKey())) {
                    growths.accept(Counters.getDiskWaitName(nodeName), intervalMicros);
                }
            } catch (IOException _) {
                closeThread(thread); // It has ended.
                iterator.remove();
            }
        }
        return loopMicros;
    }

    @Override
    public void close() {
        threads.values().forEach(ProcessThreads::closeThread);
        threads.clear();
    }

    private long sampleThread(ThreadCounters thread, ObjLongConsumer<String> growths) throws IOException {
        if (thread.file.read(buffer.clear(), 0) <= 0) {
            throw new IOException("schedstat is empty");
        }
        buffer.flip();
        long runMicros = parseNumber() / 1_000 - thread.runMicros;
        long queuedMicros = parseNumber() / 1_000 - thread.queuedMicros;
        if (runMicros + queuedMicros > 0) {
            thread.runMicros += runMicros;
            thread.queuedMicros += queuedMicros;
            growths.accept(runNames[thread.kind.ordinal()], runMicros);
            growths.accept(queuedNames[thread.kind.ordinal()], queuedMicros);
        }
        return runMicros;
    }

    private long parseNumber() {
        long value = 0;
        for (byte digit = buffer.get(); digit >= '0'; digit = buffer.get()) {
            value = 10 * value + digit - '0';
        }
        return value;
    }

    private boolean isWaitingForDisk(String id) throws IOException {
        String status = readText(id, "stat");
        return status.startsWith(") D", status.lastIndexOf(')'));
    }

    private @Nullable ThreadCounters openThread(String id) {
        try {
            return new ThreadCounters(
                    ThreadKind.classify(nodeName, readText(id, "comm").strip()),
                    FileChannel.open(taskDirectory.resolve(id).resolve("schedstat")));
        } catch (IOException _) {
            return null; // It has ended.
        }
    }

    private String readText(String id, String fileName) throws IOException {
        return Files.readString(taskDirectory.resolve(id).resolve(fileName), StandardCharsets.ISO_8859_1);
    }

    private static void closeThread(ThreadCounters thread) {
        try {
            thread.file.close();
        } catch (IOException e) {
            throw new IllegalStateException("cannot close a file of /proc", e);
        }
    }
}
