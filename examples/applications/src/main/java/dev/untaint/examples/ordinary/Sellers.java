package dev.untaint.examples.ordinary;

import static dev.untaint.api.HandlerOption.PUBLIC;
import static dev.untaint.api.HandlerOption.RESUBMITTABLE;

import dev.untaint.api.CommandContext;
import dev.untaint.api.CommandRef;
import dev.untaint.api.Field;
import dev.untaint.api.QueryContext;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;

/** Seller profiles, keyed by seller id. */
public final class Sellers {
    public static final String NAME = "sellers";

    public static final CommandRef<String, Void> SET_ADDRESS = CommandRef.of(NAME, "set_address", String.class);
    public static final CommandRef<Long, Void> SET_PAYOUT_PERCENT =
            CommandRef.of(NAME, "set_payout_percent", Long.class);
    public static final QueryRef<Void, Seller> GET_SELLER = QueryRef.of(NAME, "get_seller", Seller.class);

    private static final Field<Seller> SELLER = Field.json("seller", Seller.class);

    private Sellers() {}

    /** {@code payoutPercent} is the seller's share of a sale. */
    public record Seller(String address, long payoutPercent) {}

    static Service define() {
        return Service.named(NAME)
                .voidCommand(SET_ADDRESS, Sellers::setAddress, PUBLIC, RESUBMITTABLE)
                .voidCommand(SET_PAYOUT_PERCENT, Sellers::setPayoutPercent, PUBLIC, RESUBMITTABLE)
                .query(GET_SELLER, Sellers::getSeller, PUBLIC)
                .build();
    }

    private static void setAddress(CommandContext context, String address) {
        context.set(SELLER, new Seller(address, getSeller(context).payoutPercent));
    }

    private static void setPayoutPercent(CommandContext context, long percent) {
        context.set(SELLER, new Seller(getSeller(context).address, percent));
    }

    private static Seller getSeller(QueryContext context) {
        return context.getOrDefault(SELLER, new Seller("", 0));
    }
}
