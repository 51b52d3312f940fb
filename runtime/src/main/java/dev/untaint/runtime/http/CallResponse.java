package dev.untaint.runtime.http;

import dev.untaint.api.ErrorCode;
import dev.untaint.core.record.Ids;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a {@link CallRequest}.
 *
 * @param error null on success
 * @param payload the JSON output, or the error message in UTF-8
 * @param requestId {@link Ids#NONE} if the request was not admitted
 */
public record CallResponse(@Nullable ErrorCode error, byte[] payload, long requestId, int epoch, boolean underRepair) {}
