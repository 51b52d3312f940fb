package dev.untaint.model.record;

/** The steps that a history keeps by request id, each as {@link WriteProjection} reduces it. */
public enum StepColumn {
    /** The steps that write, send or emit. */
    WRITES,
    /** The first step of each root call. The tracer seldom needs them, so they are stored apart. */
    STARTS;

    /** It may move the record's cursor. */
    public boolean contains(RecordView record) {
        if (this == STARTS) {
            return record.hasInput() || record.isChildMarker();
        }
        for (OpCursor op = record.rewindOps(); record.isStep() && op.next(); ) {
            if (!op.getKind().isRead()) {
                return true;
            }
        }
        return false;
    }
}
