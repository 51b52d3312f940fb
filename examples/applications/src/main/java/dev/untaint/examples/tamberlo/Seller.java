package dev.untaint.examples.tamberlo;

import dev.untaint.api.CommandContext;
import dev.untaint.api.CommandRef;
import dev.untaint.api.Field;
import dev.untaint.api.InvalidRequestException;
import dev.untaint.api.ParallelCalls;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import java.util.List;

/** Seller accounts, keyed by seller id. */
public final class Seller {
    public static final String NAME = "seller";

    /** A payout rate is in basis points of the sale price. */
    public static final long FULL_RATE = 10_000;

    public static final Field<Long> PAYOUT_RATE = Field.int64("payout_rate");

    static final QueryRef<Void, Long> GET_PAYOUT_RATE = QueryRef.of(NAME, "get_payout_rate", Long.class);
    static final QueryRef<Void, String> GET_ADDRESS = QueryRef.of(NAME, "get_address", String.class);
    static final CommandRef<Long, Void> SET_PAYOUT_RATE = CommandRef.of(NAME, "set_payout_rate", Long.class);
    static final CommandRef<String, Void> SET_ADDRESS = CommandRef.of(NAME, "set_address", String.class);
    static final CommandRef<Shop, Void> OPEN_SHOP = CommandRef.of(NAME, "open_shop", Shop.class);

    private static final Field<String> ADDRESS = Field.string("address");

    private Seller() {}

    /** A new seller, with the first listings. */
    public record Shop(String address, long payoutRate, List<Catalog.Listing> listings) {}

    static Service.Builder define() {
        return Service.named(NAME)
                .query(GET_PAYOUT_RATE, context -> context.getOrDefault(PAYOUT_RATE, 0L))
                .query(GET_ADDRESS, context -> context.getOrDefault(ADDRESS, ""))
                .voidCommand(SET_PAYOUT_RATE, Seller::setPayoutRate)
                .voidCommand(SET_ADDRESS, (context, address) -> context.set(ADDRESS, address))
                .voidCommand(OPEN_SHOP, Seller::openShop);
    }

    private static void setPayoutRate(CommandContext context, long rate) {
        if (rate < 0 || rate > FULL_RATE) {
            throw new InvalidRequestException("payout rate must be in 0.." + FULL_RATE + ", but is " + rate);
        }
        context.set(PAYOUT_RATE, rate);
    }

    private static void openShop(CommandContext context, Shop shop) {
        setPayoutRate(context, shop.payoutRate());
        context.set(ADDRESS, shop.address());
        ParallelCalls calls = context.parallel();
        shop.listings().forEach(listing -> calls.add(Catalog.SAVE_LISTING, listing.id(), listing));
        calls.join();
    }
}
