package dev.untaint.core.resubmission;

/**
 * The last writes to a field by requests that are not undone. A resubmitted request's write counts where its original's
 * was, so the result does not depend on the order in which resubmitted requests reach the field.
 *
 * @param put the last set or delete
 * @param write the last write of any kind
 * @param liveWrite the last write of a request that was not resubmitted
 */
public record FieldWrites(String field, Moment put, Moment write, Moment liveWrite) {
    /** A point in a key's history. {@code position} is 0 if only the time is known. */
    public record Moment(long position, long timeMillis) {
        static final Moment NEVER = new Moment(0, 0);

        Moment max(Moment other) {
            return new Moment(Math.max(position, other.position), Math.max(timeMillis, other.timeMillis));
        }

        /** Within one millisecond the order is unknown, and the answer is true. */
        boolean isAfter(Moment original) {
            return original.position > 0 ? position > original.position : timeMillis >= original.timeMillis;
        }
    }

    FieldWrites merge(FieldWrites other) {
        return new FieldWrites(field, put.max(other.put), write.max(other.write), liveWrite.max(other.liveWrite));
    }
}
