package dev.untaint.model.replay;

/** A handler as it was deployed. {@code version} is that of its service, or empty if that is not known. */
public record HandlerVersion(String service, String handler, String version) {}
