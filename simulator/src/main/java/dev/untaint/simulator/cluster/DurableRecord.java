/** A record of a stream, with the logical time at which its entry committed. */
public record DurableRecord(long timestamp, ShardInfo shard, long position, StreamRecord record) {}
