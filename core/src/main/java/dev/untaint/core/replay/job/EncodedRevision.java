package dev.untaint.core.replay.job;

/** A {@link dev.untaint.core.replay.model.KeyRevision}, encoded, for the stream of {@code shardId}. */
public record EncodedRevision(int shardId, String key, byte[] content, boolean hasNewChild) {}
