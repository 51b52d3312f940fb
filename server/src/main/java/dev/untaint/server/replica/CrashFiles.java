package dev.untaint.server.replica;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records in a log node's data directory what it was computing when its heap ran out. The JVM then runs no more Java
 * code, but it runs a shell command, which appends the file of the active work to that of the crashes. A kill or a
 * power loss records nothing. Each line has the heap's size and a name of the {@link
 * dev.untaint.protocol.environment.CrashHistory}. Thread-safe.
 */
public final class CrashFiles {
    private static final Logger LOG = LoggerFactory.getLogger(CrashFiles.class);
    private static final String ACTIVE_NAME = "active-work";
    private static final String CRASHED_NAME = "crashed-work";
    private static final Pattern LINE = Pattern.compile("(\\d{1,18}) (.+)");
    private static final int MAX_CRASH_COUNT = 256;

    private final Path directory;
    private final long heapBytes;
    private volatile Set<String> activeWork = Set.of();

    CrashFiles(Path directory, long heapBytes) {
        this.directory = directory;
        this.heapBytes = heapBytes;
    }

    /** Returns the option that the JVM of the node with {@code directory} needs. */
    public static String createJvmOption(Path directory) {
        // The JVM and the shell each interpret some characters.
        var path = new StringBuilder();
        for (byte unit : directory.toAbsolutePath().toString().getBytes(StandardCharsets.UTF_8)) {
            boolean isPlain = unit > 0 && (Character.isLetterOrDigit(unit) || "/._-".indexOf(unit) >= 0);
            path.append(isPlain ? Character.toString(unit) : "\\%03o".formatted(unit & 0xFF));
        }
        return "-XX:OnOutOfMemoryError=cd \"$(printf '" + path + "')\" && cat " + ACTIVE_NAME + " >>" + CRASHED_NAME;
    }

    /**
     * Returns the work of the latest crashes with a heap at least as large as the present one. Call it at the start.
     */
    List<String> readCrashes() throws IOException {
        Files.deleteIfExists(directory.resolve(ACTIVE_NAME));
        Path file = directory.resolve(CRASHED_NAME);
        List<String> lines = Files.exists(file) ? Files.readAllLines(file, StandardCharsets.ISO_8859_1) : List.of();
        return lines.reversed().stream()
                .map(LINE::matcher)
                .filter(Matcher::matches)
                .filter(line -> Long.parseLong(line.group(1)) >= heapBytes)
                .map(line -> line.group(2))
                .limit(MAX_CRASH_COUNT)
                .toList();
    }

    /** Does not block. */
    void saveActiveWork(Set<String> workNames) {
        activeWork = workNames;
        Thread.startVirtualThread(this::writeActiveWork);
    }

    /** The page cache outlives the process, so this needs no fsync. */
    private synchronized void writeActiveWork() {
        try {
            Path next = Files.write(
                    directory.resolve(ACTIVE_NAME + ".tmp"),
                    activeWork.stream().map(name -> heapBytes + " " + name).toList());
            Files.move(next, directory.resolve(ACTIVE_NAME), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException error) {
            LOG.warn("Cannot record the active work in {}: {}", directory, error.toString());
        }
    }
}
