package dev.untaint.replication;

/**
 * A replica's gauges and counters at one moment.
 *
 * @param commitCount the entries that this replica proposed and committed since it started
 * @param commitNanos the sum of those entries' commit latencies
 */
public record ReplicaMetrics(long term, ReplicaRole role, long appliedIndex, long commitCount, long commitNanos) {}
