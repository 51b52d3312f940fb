package dev.untaint.model.replay;

/** Why a request with a difference was removed, instead of running again. The ordinals are part of the format. */
public enum StopReason {
    /** The repair is a removal. */
    TAINTED,
    NOT_RESUBMITTABLE,
    /** It is a client's request that failed. */
    REQUEST_FAILED,
    /** It saw a call fail by a timeout, a crash or an overload. */
    CALL_INTERRUPTED,
    /** No version of a handler repeats its record, or the one that does is not deterministic. */
    NOT_REPRODUCIBLE,
    /** It would need a new {@code callOverHttp}. */
    HTTP_CALL,
    /** It would make another write to a pinned field, or move one. */
    PINNED_FIELD,
    /** A step of its replay took too long, or one of its calls has too much data. */
    LIMIT_EXCEEDED,
    /** Its records have format version 1. */
    OLD_RECORD_FORMAT,
    /** Its end is not recorded: a cutover or a crash has aborted it. */
    STILL_RUNNING,
    /** A record of one of its calls is lost, has expired, or lacks the replies. */
    RECORD_INCOMPLETE,
    /** One of its calls uses {@code random()}, and the release that ran it has not recorded the seed. */
    SEED_MISSING,
    /** One of its steps has a deferred or listed emit, which its ops lack, so that a rerun could not pair it. */
    WITHHELD_EMIT,
    /** It is the consequence of an effect, and the corrected history lacks that emit before it. */
    CAUSE_CHANGED;

    /** Returns whether the reason names a {@link HandlerVersion}. */
    public boolean concernsCode() {
        return this == NOT_REPRODUCIBLE || this == SEED_MISSING;
    }

    /** Returns whether records that arrive later can refute the reason. */
    public boolean isProvisional() {
        return this == STILL_RUNNING || this == RECORD_INCOMPLETE;
    }
}
