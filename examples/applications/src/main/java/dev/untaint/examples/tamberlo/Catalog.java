package dev.untaint.examples.tamberlo;

import dev.untaint.api.CallResult;
import dev.untaint.api.CommandContext;
import dev.untaint.api.CommandRef;
import dev.untaint.api.Field;
import dev.untaint.api.HandlerFailedException;
import dev.untaint.api.ParallelQueries;
import dev.untaint.api.QueryContext;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;

/** Listings, keyed by listing id. The seller sets the asking price, and repricing sets the suggested one. */
public final class Catalog {
    public static final String NAME = "catalog";

    static final QueryRef<Void, Prices> GET_PRICES = QueryRef.of(NAME, "get_prices", Prices.class);
    static final QueryRef<Void, Page> GET_PAGE = QueryRef.of(NAME, "get_page", Page.class);
    static final QueryRef<Void, Offer> GET_OFFER = QueryRef.of(NAME, "get_offer", Offer.class);
    static final CommandRef<Listing, Void> SAVE_LISTING = CommandRef.of(NAME, "save_listing", Listing.class);
    static final CommandRef<Long, Void> SUGGEST_PRICE = CommandRef.of(NAME, "suggest_price", Long.class);

    private static final Field<String> SELLER = Field.string("seller");
    private static final Field<Long> PRICE_CENTS = Field.int64("price_cents");
    private static final Field<Long> SUGGESTED_CENTS = Field.int64("suggested_cents");

    private Catalog() {}

    /** A new or edited listing, with {@code addedStock} more items for sale. */
    public record Listing(String id, String seller, long priceCents, long addedStock) {}

    record Offer(String seller, long priceCents) {}

    record Prices(long priceCents, long suggestedCents) {}

    record Page(Prices prices, long stock, String sellerAddress) {}

    static Service.Builder define() {
        return Service.named(NAME)
                .query(GET_PRICES, Catalog::getPrices)
                .query(GET_PAGE, Catalog::getPage)
                .query(GET_OFFER, context -> new Offer(getSeller(context), context.getOrDefault(PRICE_CENTS, 0L)))
                .voidCommand(SAVE_LISTING, Catalog::saveListing)
                .voidCommand(SUGGEST_PRICE, (context, cents) -> context.set(SUGGESTED_CENTS, cents));
    }

    private static Prices getPrices(QueryContext context) {
        return new Prices(context.getOrDefault(PRICE_CENTS, 0L), context.getOrDefault(SUGGESTED_CENTS, 0L));
    }

    private static Page getPage(QueryContext context) {
        Prices prices = getPrices(context);
        ParallelQueries calls = context.parallel();
        CallResult<Long> stock = calls.add(Inventory.GET_STOCK, context.key());
        CallResult<String> address = calls.add(Seller.GET_ADDRESS, getSeller(context));
        calls.join();
        return new Page(prices, stock.get(), address.get());
    }

    private static String getSeller(QueryContext context) {
        String seller = context.get(SELLER);
        if (seller == null) {
            throw new HandlerFailedException("listing " + context.key() + " does not exist");
        }
        return seller;
    }

    private static void saveListing(CommandContext context, Listing listing) {
        context.set(SELLER, listing.seller());
        context.set(PRICE_CENTS, listing.priceCents());
        context.call(Inventory.RESTOCK, context.key(), listing.addedStock());
    }
}
