package dev.untaint.api;

/** The context of a {@link Reconciler}. It cannot read, so no repair can taint the step. */
public interface ReconcilerContext extends FieldWriter, RequestSender {
    /** Returns the key on which the effect was emitted. */
    String key();

    /** Returns the id under which the effect was attempted. */
    String effectId();
}
