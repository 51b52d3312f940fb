package dev.untaint.oracle.replay;

import java.util.Set;

/** Why a request cannot go on after its first difference. */
public enum StopCause {
    NOT_REPLAYABLE,
    /** Its record or its present code cannot reproduce it. */
    NOT_REPRODUCIBLE,
    /** It is a client's request that failed. */
    FAILED,
    /** It saw a call fail by a timeout, a crash or an overload. */
    INTERRUPTED,
    /** It had not ended at the cutover. */
    UNFINISHED,
    /** It would make another write to a pinned field, or move one. */
    PINNED_WRITE,
    /** It is the consequence of an effect that has lost its emit. */
    CAUSE_CHANGED,
    /** The repair is a removal, which runs nothing again. */
    TAINTED;

    /** Returns the causes of which one must hold for a reported {@code reason}, such as {@code request_failed}. */
    public static Set<StopCause> listCauses(String reason) {
        return switch (reason) {
            case "tainted" -> Set.of(TAINTED);
            case "not_resubmittable" -> Set.of(NOT_REPLAYABLE);
            case "request_failed" -> Set.of(FAILED);
            case "call_interrupted" -> Set.of(INTERRUPTED);
            case "not_reproducible", "record_incomplete", "seed_missing", "withheld_emit" -> Set.of(NOT_REPRODUCIBLE);
            case "pinned_field" -> Set.of(PINNED_WRITE);
            case "cause_changed" -> Set.of(CAUSE_CHANGED);
            case "still_running" -> Set.of(UNFINISHED);
            default -> Set.of();
        };
    }
}
