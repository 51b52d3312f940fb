package dev.untaint.analysis.history;

/**
 * Serves readers that {@linkplain HistoryReader#useExtentCache use it} while they move through the records in about
 * offset order. It reads whole extents of the data files, where many records are needed. It changes no result.
 * Thread-safe.
 */
public interface ExtentCache {
    /** The cache of a history that is in memory. */
    ExtentCache NONE = () -> 0;

    long getAllocatedBytes();
}
