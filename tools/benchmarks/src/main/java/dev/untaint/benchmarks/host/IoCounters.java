package dev.untaint.benchmarks.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The kernel's I/O counters of processes. Thread-safe. */
public final class IoCounters {
    private static final String READ_BYTES = "read_bytes: ";

    private IoCounters() {}

    /** Returns the bytes that {@code process} has made the kernel read from storage, with read-ahead. */
    public static long readStorageBytes(ProcessHandle process) throws IOException {
        Path file = Path.of("/proc", Long.toString(process.pid()), "io");
        return Files.readAllLines(file).stream()
                .filter(line -> line.startsWith(READ_BYTES))
                .mapToLong(line -> Long.parseLong(line.substring(READ_BYTES.length())))
                .findFirst()
                .orElseThrow(() -> new IOException(file + " has no " + READ_BYTES));
    }
}
