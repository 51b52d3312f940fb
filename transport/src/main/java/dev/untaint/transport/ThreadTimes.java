package dev.untaint.transport;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** How long a thread has run, and has waited for a core, as Linux had counted it at {@code sampleNanos}. */
record ThreadTimes(long sampleNanos, long runNanos, long waitNanos) {
    private static final Path PATH = Path.of("/proc/thread-self/schedstat");

    /** Returns the calling thread's times. They are 0 on a kernel without scheduler statistics. */
    static ThreadTimes read() {
        try {
            String[] fields = Files.readString(PATH).split(" ", -1);
            return new ThreadTimes(System.nanoTime(), Long.parseLong(fields[0]), Long.parseLong(fields[1]));
        } catch (IOException _) {
            return new ThreadTimes(System.nanoTime(), 0, 0);
        }
    }
}
