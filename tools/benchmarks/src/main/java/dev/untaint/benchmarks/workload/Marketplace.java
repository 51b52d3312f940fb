package dev.untaint.benchmarks.workload;

import dev.untaint.api.Field;
import dev.untaint.benchmarks.profile.Profile;
import dev.untaint.examples.tamberlo.Catalog;
import dev.untaint.examples.tamberlo.Config;
import dev.untaint.examples.tamberlo.Pricing;
import dev.untaint.examples.tamberlo.Requests;
import dev.untaint.examples.tamberlo.Requests.Envelope;
import dev.untaint.examples.tamberlo.Seller;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.commons.rng.UniformRandomProvider;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/**
 * Draws the users, keys and values of requests. Owned by one thread.
 *
 * <p>Listings are numbered by popularity, and each seller owns a run of consecutive ones, so that sales are skewed
 * alike over listings and over sellers.
 */
final class Marketplace {
    static final int REPRICED_LISTING_COUNT = 4;
    static final int SETTING_COUNT = 16;

    private static final String OPERATOR = "operator-1";
    private static final int INITIAL_STOCK = 100;
    private static final int RESTOCK_COUNT = 5;
    private static final int REVIEW_POINTS = 50;
    private static final int FORGED_POINTS = 10_000;

    private final int listingsPerSeller;
    private final UniformRandomProvider random;
    private final DiscreteSampler sellers;
    private final DiscreteSampler buyers;
    private final DiscreteSampler listings;
    private final DiscreteSampler viewedListings;

    Marketplace(Profile profile, UniformRandomProvider random) {
        Profile.Population population = profile.population();
        double skew = profile.traffic().keySkew();
        int listingCount = Math.multiplyExact(population.sellers(), population.listingsPerSeller());
        this.listingsPerSeller = population.listingsPerSeller();
        this.random = random;
        sellers = RejectionInversionZipfSampler.of(random, population.sellers(), skew);
        buyers = RejectionInversionZipfSampler.of(random, population.buyers(), skew);
        listings = RejectionInversionZipfSampler.of(random, listingCount, skew);
        viewedListings = RejectionInversionZipfSampler.of(
                random, listingCount, profile.traffic().catalogSkew());
    }

    /** Draws a legitimate request; {@code serial} is unique in the run. */
    UserRequest drawRequest(RequestKind kind, Envelope envelope, long serial) {
        return switch (kind) {
            case VIEW_PRICES, VIEW_LISTING ->
                drawBuyerRequest(kind, buyer -> new Requests.View(envelope, getListingId(viewedListings.sample() - 1)));
            case VIEW_ACCOUNT -> drawBuyerRequest(kind, buyer -> new Requests.View(envelope, buyer));
            case VIEW_DASHBOARD -> drawSellerRequest(kind, seller -> new Requests.View(envelope, getSellerId(seller)));
            case CHECKOUT ->
                drawBuyerRequest(
                        kind,
                        buyer -> new Requests.Checkout(envelope, "o" + serial, getListingId(listings.sample() - 1)));
            case OPEN_DISPUTE -> drawBuyerRequest(kind, buyer -> new Requests.Dispute(envelope, "d" + serial));
            case GRANT_POINTS ->
                drawBuyerRequest(kind, buyer -> new Requests.NumberChange(envelope, buyer, REVIEW_POINTS));
            case OPEN_SHOP -> drawShop(envelope, sellers.sample() - 1);
            case SAVE_LISTING -> {
                Catalog.Listing listing = drawListing(listings.sample() - 1, RESTOCK_COUNT);
                yield new UserRequest(kind, listing.seller(), new Requests.ListingChange(envelope, listing));
            }
            case REPRICE ->
                drawSellerRequest(kind, seller -> new Requests.Repricing(envelope, drawOwnListings(seller)));
            case REQUEST_PAYOUT ->
                drawSellerRequest(
                        kind, seller -> new Requests.TextChange(envelope, getSellerId(seller), "bank-" + seller));
            case SET_ADDRESS ->
                drawSellerRequest(
                        kind, seller -> new Requests.TextChange(envelope, getSellerId(seller), drawAddress()));
            case SET_PAYOUT_RATE -> {
                String seller = getSellerId(sellers.sample() - 1);
                String user = random.nextBoolean() ? seller : OPERATOR;
                yield new UserRequest(kind, user, new Requests.NumberChange(envelope, seller, drawPayoutRate()));
            }
            case SET_SETTING, SAVE_CONFIG ->
                new UserRequest(kind, OPERATOR, createConfigChange(envelope, Config.CAMPAIGN_ID.name(), serial));
        };
    }

    /** Draws a request of the attacker. A forged value always differs from every legitimate one. */
    UserRequest drawForgery(RequestKind kind, Envelope envelope, String configField) {
        Requests.Request body = switch (kind) {
            case SET_PAYOUT_RATE ->
                new Requests.NumberChange(envelope, getSellerId(sellers.sample() - 1), random.nextInt(9_700, 10_000));
            case GRANT_POINTS -> new Requests.NumberChange(envelope, drawBuyerId(), FORGED_POINTS);
            case SAVE_CONFIG -> createConfigChange(envelope, configField, random.nextInt(100, 1_000));
            default -> throw new IllegalArgumentException("the attack has no request of kind " + kind);
        };
        return new UserRequest(kind, Workload.ATTACKER, body);
    }

    UserRequest drawShop(Envelope envelope, int seller) {
        List<Catalog.Listing> shopListings = IntStream.range(
                        seller * listingsPerSeller, (seller + 1) * listingsPerSeller)
                .mapToObj(listing -> drawListing(listing, INITIAL_STOCK))
                .toList();
        var shop = new Seller.Shop(drawAddress(), drawPayoutRate(), shopListings);
        return new UserRequest(RequestKind.OPEN_SHOP, getSellerId(seller), new Requests.NewShop(envelope, shop));
    }

    UserRequest drawInitialSetting(Envelope envelope, int index) {
        List<Field<Long>> fields = List.of(Config.TERMS_VERSION, Config.DISPUTE_WINDOW_DAYS, Config.CAMPAIGN_ID);
        String name = index < fields.size() ? fields.get(index).name() : "feature_" + index;
        return new UserRequest(
                RequestKind.SET_SETTING, OPERATOR, createConfigChange(envelope, name, random.nextInt(1, 31)));
    }

    private UserRequest drawBuyerRequest(RequestKind kind, Function<String, Requests.Request> createBody) {
        String buyer = drawBuyerId();
        return new UserRequest(kind, buyer, createBody.apply(buyer));
    }

    private UserRequest drawSellerRequest(RequestKind kind, IntFunction<Requests.Request> createBody) {
        int seller = sellers.sample() - 1;
        return new UserRequest(kind, getSellerId(seller), createBody.apply(seller));
    }

    private Pricing.Listings drawOwnListings(int seller) {
        int first = random.nextInt(listingsPerSeller);
        return new Pricing.Listings(IntStream.range(first, first + REPRICED_LISTING_COUNT)
                .mapToObj(offset -> getListingId(seller * listingsPerSeller + offset % listingsPerSeller))
                .toList());
    }

    private Catalog.Listing drawListing(int listing, int addedStock) {
        return new Catalog.Listing(
                getListingId(listing),
                getSellerId(listing / listingsPerSeller),
                random.nextInt(1_000, 20_000),
                addedStock);
    }

    private String drawBuyerId() {
        return "b" + (buyers.sample() - 1);
    }

    private String drawAddress() {
        return random.nextInt(1, 10_000) + " Market Street";
    }

    private long drawPayoutRate() {
        return random.nextInt(8_000, 9_200);
    }

    private static Requests.ConfigChange createConfigChange(Envelope envelope, String name, long value) {
        return new Requests.ConfigChange(envelope, new Config.Setting(name, value));
    }

    static String getSellerId(int seller) {
        return "s" + seller;
    }

    private static String getListingId(int listing) {
        return "l" + listing;
    }
}
