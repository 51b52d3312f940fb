package dev.untaint.analysis.replay.job;

/** The number of a key's steps that write, send or emit. */
public record KeyWrites(int shardId, String key, long stepCount) {}
