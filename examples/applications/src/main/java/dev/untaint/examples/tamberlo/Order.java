package dev.untaint.examples.tamberlo;

import dev.untaint.api.CallResult;
import dev.untaint.api.CommandContext;
import dev.untaint.api.CommandRef;
import dev.untaint.api.Field;
import dev.untaint.api.ParallelCalls;
import dev.untaint.api.Service;
import java.time.Duration;

/** Orders, keyed by order id, and disputes, keyed by dispute id. */
final class Order {
    static final String NAME = "order";

    static final CommandRef<Purchase, Receipt> CHECKOUT =
            CommandRef.of(NAME, "checkout", Purchase.class, Receipt.class);
    static final CommandRef<String, Void> OPEN_DISPUTE = CommandRef.of(NAME, "open_dispute", String.class);

    private static final Field<String> BUYER = Field.string("buyer");
    private static final Field<String> LISTING = Field.string("listing");
    private static final Field<Long> PAID_CENTS = Field.int64("paid_cents");
    private static final Field<Long> DUE_EPOCH_SECONDS = Field.int64("due_epoch_seconds");

    private Order() {}

    record Purchase(String buyer, String listing) {}

    record Receipt(long discountCents, long paidCents) {}

    static Service.Builder define() {
        return Service.named(NAME).command(CHECKOUT, Order::checkout).voidCommand(OPEN_DISPUTE, Order::openDispute);
    }

    private static Receipt checkout(CommandContext context, Purchase purchase) {
        ParallelCalls calls = context.parallel();
        CallResult<Catalog.Offer> offer = calls.add(Catalog.GET_OFFER, purchase.listing());
        calls.add(Inventory.RESERVE, purchase.listing(), 1L);
        calls.join();
        long priceCents = offer.get().priceCents();
        long paidCents = priceCents - context.call(Loyalty.APPLY_PURCHASE, purchase.buyer(), priceCents);
        context.call(Payment.CHARGE, purchase.buyer(), paidCents);
        context.set(BUYER, purchase.buyer());
        context.set(LISTING, purchase.listing());
        context.set(PAID_CENTS, paidCents);
        // A child request, so that the sale stays when its settlement is undone.
        context.send(Ledger.SETTLE, context.key(), new Ledger.Sale(offer.get().seller(), priceCents));
        return new Receipt(priceCents - paidCents, paidCents);
    }

    private static void openDispute(CommandContext context, String buyer) {
        long windowDays = context.call(Config.GET_SETTING, Config.KEY, Config.DISPUTE_WINDOW_DAYS.name());
        context.set(BUYER, buyer);
        context.set(
                DUE_EPOCH_SECONDS,
                context.now().plus(Duration.ofDays(windowDays)).getEpochSecond());
    }
}
