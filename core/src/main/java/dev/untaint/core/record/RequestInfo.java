package dev.untaint.core.record;

/**
 * What every call and step of a request carries.
 *
 * @param parentId the sender of a child request, or {@link Ids#NONE}
 */
public record RequestInfo(long id, long parentId, String principal, TraceId traceId) {}
