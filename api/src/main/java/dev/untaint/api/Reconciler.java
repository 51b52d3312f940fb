package dev.untaint.api;

import org.jspecify.annotations.Nullable;

/**
 * Books the difference when a repair changes the payload that is paired with an attempted effect. It runs exactly once
 * per effect and repair, as a one-step command on the effect's key, before any other call of that key after the commit.
 * No later repair removes that step. It must not block.
 *
 * {@snippet :
 * .reconciler(PAYOUT, (context, before, after) -> context.add(BALANCE, getCents(after) - getCents(before)))
 * }
 */
@FunctionalInterface
public interface Reconciler<P> {
    /**
     * Reconciles one effect. If it throws, the step changes nothing, and the worklist shows the error.
     *
     * @param before the payload that the history had for the effect before this repair, or null if it had none
     * @param after the payload that the repaired history has for it, or null if it has none
     */
    void reconcile(ReconcilerContext context, @Nullable P before, @Nullable P after);
}
