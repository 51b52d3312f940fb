package dev.untaint.simulator.cluster;

import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.record.StreamRecord;

/** A record of a stream, with the logical time at which its entry committed. */
public record DurableRecord(long timestamp, ShardInfo shard, long position, StreamRecord record) {}
