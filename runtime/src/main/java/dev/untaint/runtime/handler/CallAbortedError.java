package dev.untaint.runtime.handler;

/** Unwinds a handler whose call is over. It is an error so that {@code catch (Exception e)} does not stop it. */
final class CallAbortedError extends Error {
    private static final long serialVersionUID = 1;

    CallAbortedError() {
        super("the call was aborted", null, false, false);
    }
}
