package dev.untaint.model.replay;

/** Identifies a call, and the key on which it runs. */
public record CallAddress(String service, String key, long requestId, String path) {}
