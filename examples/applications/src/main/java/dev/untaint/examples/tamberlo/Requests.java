package dev.untaint.examples.tamberlo;

/** The JSON bodies that the {@link Gateway} accepts. */
public final class Requests {
    private Requests() {}

    /** The body of any gateway request. */
    public interface Request {
        Envelope envelope();
    }

    /**
     * What a page needs besides its main call.
     *
     * @param checksTerms whether the request reads {@link Config#TERMS_VERSION}
     * @param tree the calls to supporting services; its root is the gateway's own call
     */
    public record Envelope(boolean checksTerms, CallTree tree) {}

    /** Shows the listing, buyer or seller {@code id}. */
    public record View(Envelope envelope, String id) implements Request {}

    /** Buys one item. The client chooses the order id. */
    public record Checkout(Envelope envelope, String order, String listing) implements Request {}

    /** Opens the dispute {@code id}. */
    public record Dispute(Envelope envelope, String id) implements Request {}

    /** Makes the user a seller. */
    public record NewShop(Envelope envelope, Seller.Shop shop) implements Request {}

    /** Creates or edits a listing. */
    public record ListingChange(Envelope envelope, Catalog.Listing listing) implements Request {}

    /** Refreshes the suggested prices of some of the user's listings. */
    public record Repricing(Envelope envelope, Pricing.Listings listings) implements Request {}

    /** An address or a bank account for the seller {@code id}. */
    public record TextChange(Envelope envelope, String id, String text) implements Request {}

    /** A payout rate for the seller {@code id}, or points for the buyer {@code id}. */
    public record NumberChange(Envelope envelope, String id, long number) implements Request {}

    /** Edits the configuration. */
    public record ConfigChange(Envelope envelope, Config.Setting setting) implements Request {}
}
