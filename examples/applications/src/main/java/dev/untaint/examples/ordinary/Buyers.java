package dev.untaint.examples.ordinary;

import static dev.untaint.api.HandlerOption.PUBLIC;
import static dev.untaint.api.HandlerOption.RESUBMITTABLE;

import dev.untaint.api.CommandContext;
import dev.untaint.api.CommandRef;
import dev.untaint.api.EffectType;
import dev.untaint.api.Field;
import dev.untaint.api.QueryContext;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import dev.untaint.examples.EffectEndpoint;

/** Checkout and card payments, keyed by buyer id. */
public final class Buyers {
    public static final String NAME = "buyers";

    /** Returns the order number. A repeated {@link Purchase#idempotencyKey} returns that of the first order. */
    public static final CommandRef<Purchase, Long> PLACE_ORDER =
            CommandRef.of(NAME, "place_order", Purchase.class, Long.class);

    public static final QueryRef<Void, Buyer> GET_BUYER = QueryRef.of(NAME, "get_buyer", Buyer.class);
    public static final EffectType<Payment> CHARGE = new EffectType<>("card_charge", Payment.class);
    public static final EffectType<Confirmation> CONFIRMATION = new EffectType<>("confirmation", Confirmation.class);

    private static final CommandRef<Long, Void> BOOK_CREDIT = CommandRef.of(NAME, "book_credit", Long.class);
    private static final Field<Buyer> BUYER = Field.json("buyer", Buyer.class);

    private Buyers() {}

    /** The input of {@link #PLACE_ORDER}. */
    public record Purchase(String idempotencyKey, String listing, long quantity) {}

    /** {@code creditCents} is what the buyer was charged too much, and is negative for a debt. */
    public record Buyer(long orderCount, long spentCents, long creditCents) {}

    /** An email to the buyer. */
    public record Confirmation(String buyer, long orderNumber, long totalCents) {}

    static Service define(EffectEndpoint effects) {
        return Service.named(NAME)
                .command(PLACE_ORDER, Buyers::placeOrder, PUBLIC, RESUBMITTABLE)
                .voidCommand(BOOK_CREDIT, Buyers::bookCredit, RESUBMITTABLE)
                .query(GET_BUYER, Buyers::getBuyer, PUBLIC)
                .effect(CHARGE, effects.createHandler(CHARGE))
                .reconciler(CHARGE, Payment.createReconciler(BOOK_CREDIT))
                .effect(CONFIRMATION, effects.createHandler(CONFIRMATION))
                .build();
    }

    private static long placeOrder(CommandContext context, Purchase purchase) {
        Field<Long> placedOrder = Field.int64("order/" + purchase.idempotencyKey());
        Long placedNumber = context.get(placedOrder);
        if (placedNumber != null) {
            return placedNumber;
        }
        Listings.Listing listing = context.call(Listings.RESERVE, purchase.listing(), purchase.quantity());
        Sellers.Seller seller = context.call(Sellers.GET_SELLER, listing.seller());
        long totalCents = Math.multiplyExact(listing.priceCents(), purchase.quantity());
        long proceedsCents = Math.multiplyExact(totalCents, seller.payoutPercent()) / 100;
        long number = context.call(Orders.TAKE_NUMBERS, Orders.COUNTER_KEY, 1L);
        context.call(
                Orders.CREATE_ORDER,
                Long.toString(number),
                new Orders.Order(context.key(), purchase.listing(), purchase.quantity(), totalCents, proceedsCents));
        context.call(Accounts.CREDIT_SALE, listing.seller(), proceedsCents);

        Buyer buyer = getBuyer(context);
        context.set(BUYER, new Buyer(buyer.orderCount + 1, buyer.spentCents + totalCents, buyer.creditCents));
        context.set(placedOrder, number);
        context.emit(CHARGE, new Payment(purchase.idempotencyKey(), context.key(), totalCents));
        context.emit(CONFIRMATION, new Confirmation(context.key(), number, totalCents));
        return number;
    }

    private static void bookCredit(CommandContext context, long cents) {
        Buyer buyer = getBuyer(context);
        context.set(BUYER, new Buyer(buyer.orderCount, buyer.spentCents, buyer.creditCents + cents));
    }

    private static Buyer getBuyer(QueryContext context) {
        return context.getOrDefault(BUYER, new Buyer(0, 0, 0));
    }
}
