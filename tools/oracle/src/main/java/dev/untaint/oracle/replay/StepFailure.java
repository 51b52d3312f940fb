package dev.untaint.oracle.replay;

/** An operation has failed, and with it the step, even if the handler catches this. */
public final class StepFailure extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Reply.Status status;

    StepFailure(Reply.Status status, String message) {
        super(message, null, false, false);
        this.status = status;
    }

    public Reply toReply() {
        return Reply.ofFailure(status, String.valueOf(getMessage()));
    }
}
