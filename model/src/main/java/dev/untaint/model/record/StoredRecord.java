package dev.untaint.model.record;

/** A record with its stream, its position in that stream, and its offset in the group's history. */
public record StoredRecord(long offset, int shardId, long position, StreamRecord record) {}
