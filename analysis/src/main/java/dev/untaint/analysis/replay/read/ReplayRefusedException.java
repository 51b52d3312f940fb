package dev.untaint.analysis.replay.read;

import dev.untaint.analysis.trace.closure.Refusals;
import dev.untaint.model.id.Ids;

/** The repair is impossible. The message is for the administrator. */
public final class ReplayRefusedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ReplayRefusedException(String message) {
        super(message, null, false, false);
    }

    /** Only a repair that reaches back past its retained history can lose a record while it runs. */
    public static ReplayRefusedException createForExpiredRecord(ReplayContext context) {
        return new ReplayRefusedException(
                "the repair reaches back past retention" + Refusals.describeCoverage(context.job.trace()));
    }

    /** Like {@link #createForExpiredRecord}, for a record of the request {@code requestId}. */
    public static ReplayRefusedException createForExpiredRequest(ReplayContext context, long requestId) {
        return new ReplayRefusedException("the repair needs request " + Ids.formatRequestId(requestId)
                + ", which is past retention" + Refusals.describeCoverage(context.job.trace()));
    }
}
