package dev.untaint.simulator.cluster;

import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.topology.ShardInfo;

/** A record of a stream, with the logical time at which its entry committed. */
public record DurableRecord(long timestamp, ShardInfo shard, long position, StreamRecord record) {}
