package dev.untaint.core.shard;

import dev.untaint.core.record.TraceId;

/** A client's request for a key of this shard's service. {@code principal} is empty if there is none. */
public record IngressRequest(String key, String handler, String principal, TraceId traceId, byte[] input) {}
