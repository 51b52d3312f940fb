package dev.untaint.server.admin.cache;

/** Keeps the files and the memory of a section's {@code result}, even if that is discarded. Close it exactly once. */
public record ResultLease<T>(T result, Runnable release) implements AutoCloseable {
    @Override
    public void close() {
        release.run();
    }
}
