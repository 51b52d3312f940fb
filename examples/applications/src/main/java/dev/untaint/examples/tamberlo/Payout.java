package dev.untaint.examples.tamberlo;

import dev.untaint.api.CommandContext;
import dev.untaint.api.CommandRef;
import dev.untaint.api.EffectType;
import dev.untaint.api.Field;
import dev.untaint.api.QueryRef;
import dev.untaint.api.ReconcilerContext;
import dev.untaint.api.Service;
import dev.untaint.examples.EffectEndpoint;
import org.jspecify.annotations.Nullable;

/** Bank transfers to sellers, keyed by seller id. A transfer is irreversible. */
public final class Payout {
    static final String NAME = "payout";

    static final QueryRef<Void, Long> GET_LAST_PAYOUT = QueryRef.of(NAME, "get_last_payout", Long.class);

    /** Takes the bank account and returns the cents transferred. */
    static final CommandRef<String, Long> PAY_BALANCE = CommandRef.of(NAME, "pay_balance", String.class, Long.class);

    private static final Field<Long> LAST_CENTS = Field.int64("last_cents");
    private static final Field<Long> PAYOUT_COUNT = Field.int64("payout_count");
    private static final Field<Long> REQUEST_COUNT = Field.int64("request_count");
    public static final EffectType<Transfer> TRANSFER = new EffectType<>("bank_transfer", Transfer.class);

    private Payout() {}

    /** The payload of {@link #TRANSFER}. */
    public record Transfer(String account, long cents) {}

    static Service.Builder define(EffectEndpoint effects, boolean hasReconciler) {
        Service.Builder service = Service.named(NAME)
                .query(GET_LAST_PAYOUT, context -> context.getOrDefault(LAST_CENTS, 0L))
                .command(PAY_BALANCE, Payout::payBalance)
                .effect(TRANSFER, effects.createHandler(TRANSFER));
        return hasReconciler ? service.reconciler(TRANSFER, Payout::reconcileTransfer) : service;
    }

    /** The bank has made the transfer, so the ledger must keep its whole amount as paid out. */
    private static void reconcileTransfer(
            ReconcilerContext context, @Nullable Transfer before, @Nullable Transfer after) {
        long overpaidCents = (before == null ? 0 : before.cents()) - (after == null ? 0 : after.cents());
        context.send(Ledger.BOOK_OVERPAYMENT, context.key(), overpaidCents);
    }

    private static long payBalance(CommandContext context, String account) {
        context.add(REQUEST_COUNT, 1);
        long cents = context.call(Ledger.WITHDRAW, context.key(), account);
        if (cents > 0) {
            context.add(PAYOUT_COUNT, 1);
            context.set(LAST_CENTS, cents);
            context.emit(TRANSFER, new Transfer(account, cents));
            context.send(Notification.MAIL_STATEMENT, context.key(), cents);
        }
        return cents;
    }
}
