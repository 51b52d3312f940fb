package dev.untaint.examples.ordinary;

import static dev.untaint.api.HandlerOption.PUBLIC;
import static dev.untaint.api.HandlerOption.RESUBMITTABLE;

import dev.untaint.api.CommandContext;
import dev.untaint.api.CommandRef;
import dev.untaint.api.Field;
import dev.untaint.api.HandlerFailedException;
import dev.untaint.api.QueryContext;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;

/** Listings, keyed by listing id. */
public final class Listings {
    public static final String NAME = "listings";

    public static final CommandRef<Listing, Void> SAVE_LISTING = CommandRef.of(NAME, "save_listing", Listing.class);
    public static final CommandRef<Long, Void> SET_PRICE = CommandRef.of(NAME, "set_price", Long.class);
    public static final QueryRef<Void, Listing> GET_LISTING = QueryRef.of(NAME, "get_listing", Listing.class);

    /** Takes the quantity. */
    static final CommandRef<Long, Listing> RESERVE = CommandRef.of(NAME, "reserve", Long.class, Listing.class);

    private static final Field<Listing> LISTING = Field.json("listing", Listing.class);

    private Listings() {}

    /** An item for sale. */
    public record Listing(String seller, long priceCents, long stock) {}

    static Service define() {
        return Service.named(NAME)
                .voidCommand(SAVE_LISTING, (context, listing) -> context.set(LISTING, listing), PUBLIC, RESUBMITTABLE)
                .voidCommand(SET_PRICE, Listings::setPrice, PUBLIC, RESUBMITTABLE)
                .command(RESERVE, Listings::reserveStock)
                .query(GET_LISTING, Listings::getListing, PUBLIC)
                .build();
    }

    private static void setPrice(CommandContext context, long priceCents) {
        Listing listing = getListing(context);
        context.set(LISTING, new Listing(listing.seller, priceCents, listing.stock));
    }

    private static Listing reserveStock(CommandContext context, long quantity) {
        Listing listing = getListing(context);
        if (quantity < 1 || quantity > listing.stock) {
            throw new HandlerFailedException("quantity must be in 1.." + listing.stock + ", but is " + quantity);
        }
        var updated = new Listing(listing.seller, listing.priceCents, listing.stock - quantity);
        context.set(LISTING, updated);
        return updated;
    }

    private static Listing getListing(QueryContext context) {
        Listing listing = context.get(LISTING);
        if (listing == null) {
            throw new HandlerFailedException("listing " + context.key() + " does not exist");
        }
        return listing;
    }
}
