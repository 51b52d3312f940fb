package dev.untaint.analysis.replay.field;

/** The call that has put a step into the overlay. */
public interface StepOwner {
    long getRequestId();

    /** Differs among the calls of a key, and is positive. While calls change, two steps can have one order. */
    int getSerial();

    /** Returns whether an earlier repair has changed or removed the call, so that its records may not be valid. */
    boolean isRevised();

    /** Returns whether an executor has been asked to run the call, and has not responded. */
    boolean isExecuting();
}
