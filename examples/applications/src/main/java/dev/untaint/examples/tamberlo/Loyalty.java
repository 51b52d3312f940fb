package dev.untaint.examples.tamberlo;

import dev.untaint.api.CommandContext;
import dev.untaint.api.CommandRef;
import dev.untaint.api.EffectType;
import dev.untaint.api.Field;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import dev.untaint.examples.EffectEndpoint;

/** Loyalty points, keyed by buyer id. */
final class Loyalty {
    static final String NAME = "loyalty";

    static final QueryRef<Void, Long> GET_POINTS = QueryRef.of(NAME, "get_points", Long.class);
    static final CommandRef<Long, Void> GRANT_POINTS = CommandRef.of(NAME, "grant_points", Long.class);

    /** Takes the price in cents and returns the discount in cents. */
    static final CommandRef<Long, Long> APPLY_PURCHASE = CommandRef.of(NAME, "apply_purchase", Long.class, Long.class);

    private static final Field<Long> POINTS = Field.int64("points");
    private static final EffectType<Voucher> VOUCHER = new EffectType<>("shipping_voucher", Voucher.class);
    private static final long REWARD_POINTS = 1_000;
    private static final long REWARD_CENTS = 300;
    private static final long CENTS_PER_POINT = 100;

    private Loyalty() {}

    /** Free shipping, issued by the carrier, which can also revoke it. */
    record Voucher(String buyer) {}

    static Service.Builder define(EffectEndpoint effects) {
        return Service.named(NAME)
                .query(GET_POINTS, context -> context.getOrDefault(POINTS, 0L))
                .voidCommand(GRANT_POINTS, (context, points) -> context.add(POINTS, points))
                .command(APPLY_PURCHASE, Loyalty::applyPurchase)
                .effect(VOUCHER, effects.createHandler(VOUCHER), effects.createCompensator(VOUCHER))
                .rule("points are not negative", (key, fields) -> fields.getOrDefault(POINTS, 0L) >= 0);
    }

    private static long applyPurchase(CommandContext context, long priceCents) {
        if (!context.atLeast(POINTS, REWARD_POINTS)) {
            context.add(POINTS, priceCents / CENTS_PER_POINT);
            return 0;
        }
        context.add(POINTS, -REWARD_POINTS);
        context.emit(VOUCHER, new Voucher(context.key()));
        return Math.min(REWARD_CENTS, priceCents);
    }
}
