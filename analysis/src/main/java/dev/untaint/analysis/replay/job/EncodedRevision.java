package dev.untaint.analysis.replay.job;

/** A {@link dev.untaint.model.replay.KeyRevision}, encoded, for the stream of {@code shardId}. */
public record EncodedRevision(int shardId, String key, byte[] content, boolean hasNewChild) {}
