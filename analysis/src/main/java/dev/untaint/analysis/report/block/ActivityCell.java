package dev.untaint.analysis.report.block;

/** The counts of one handler in the bucket that contains {@code timeMillis}. */
public record ActivityCell(
        String service, String handler, long timeMillis, long requests, long markedRequests, long writes) {
    public ActivityCell add(ActivityCell other) {
        return new ActivityCell(
                service,
                handler,
                timeMillis,
                requests + other.requests,
                markedRequests + other.markedRequests,
                writes + other.writes);
    }
}
