package dev.untaint.examples.ordinary;

import dev.untaint.api.CommandRef;
import dev.untaint.api.Reconciler;
import org.jspecify.annotations.Nullable;

/** The payload of a card charge or a bank transfer. {@code reference} names the purchase or the night. */
public record Payment(String reference, String account, long cents) {
    /**
     * Returns a reconciler that sends the cents that were paid too much to {@code bookExcess}, on the same key. A
     * reconciler cannot read, so only a child request can update a JSON record.
     */
    static Reconciler<Payment> createReconciler(CommandRef<Long, Void> bookExcess) {
        return (context, before, after) -> context.send(bookExcess, context.key(), getCents(before) - getCents(after));
    }

    private static long getCents(@Nullable Payment payment) {
        return payment == null ? 0 : payment.cents;
    }
}
