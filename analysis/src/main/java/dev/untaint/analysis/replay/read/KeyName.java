package dev.untaint.analysis.replay.read;

/** A key of this log group, with its owner and its {@link Terms#ofKey term}. */
public record KeyName(String service, String key, int shardId, long term) {}
