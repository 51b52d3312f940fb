package dev.untaint.analysis.replay.message;

/**
 * What the corrected history does to the emits of one request that have one key, type and payload, from the weakest. An
 * emit that follows its original's step counts as missing, since the effect's consequences could precede it.
 */
public enum EmitChange {
    NONE,
    /** The request has all that its original had, and an earlier repair had revoked them. */
    REGAINED,
    /** The request lacks one that its original had, as it did before this repair. */
    STILL_MISSING,
    /** The request lacks one that it had before this repair. */
    LOST
}
