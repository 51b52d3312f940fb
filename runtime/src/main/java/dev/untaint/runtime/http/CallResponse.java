package dev.untaint.runtime.http;

import dev.untaint.api.ErrorCode;
import dev.untaint.model.id.Ids;
import io.netty.util.AsciiString;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a {@link CallRequest}.
 *
 * @param error null on success
 * @param payload the JSON output, or the error message in UTF-8
 * @param requestId {@link Ids#NONE} if the request was not admitted
 */
public record CallResponse(@Nullable ErrorCode error, byte[] payload, long requestId, int epoch, boolean underRepair) {
    private static final AsciiString REQUEST_ID = AsciiString.cached("Untaint-Request-Id");
    private static final AsciiString REPAIR_EPOCH = AsciiString.cached("Untaint-Repair-Epoch");
    private static final AsciiString UNDER_REPAIR = AsciiString.cached("Untaint-Under-Repair");

    /** Passes the name and value of each response header to {@code action}. */
    public void forEachHeader(BiConsumer<CharSequence, String> action) {
        if (requestId != Ids.NONE) {
            action.accept(REQUEST_ID, Ids.formatRequestId(requestId));
            action.accept(REPAIR_EPOCH, Integer.toString(epoch));
        }
        if (underRepair) {
            action.accept(UNDER_REPAIR, "true");
        }
    }
}
