package dev.untaint.model.record;

import java.util.List;

/**
 * One step of a query that was answered.
 *
 * @param keyVersion the position of the key's last write or compensation that the step saw, or a later position before
 *     the key's next write
 * @param ops reads only; a get has version 0
 */
public record QueryRead(long requestId, String principal, int epoch, String key, long keyVersion, List<Op> ops) {}
