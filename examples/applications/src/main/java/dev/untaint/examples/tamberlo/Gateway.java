package dev.untaint.examples.tamberlo;

import static dev.untaint.api.HandlerOption.PUBLIC;
import static dev.untaint.api.HandlerOption.RESUBMITTABLE;

import dev.untaint.api.CallResult;
import dev.untaint.api.CommandHandler;
import dev.untaint.api.CommandRef;
import dev.untaint.api.Field;
import dev.untaint.api.HandlerFailedException;
import dev.untaint.api.ParallelCalls;
import dev.untaint.api.ParallelQueries;
import dev.untaint.api.QueryContext;
import dev.untaint.api.QueryHandler;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import dev.untaint.examples.tamberlo.Requests.Checkout;
import dev.untaint.examples.tamberlo.Requests.ConfigChange;
import dev.untaint.examples.tamberlo.Requests.Dispute;
import dev.untaint.examples.tamberlo.Requests.Envelope;
import dev.untaint.examples.tamberlo.Requests.ListingChange;
import dev.untaint.examples.tamberlo.Requests.NewShop;
import dev.untaint.examples.tamberlo.Requests.NumberChange;
import dev.untaint.examples.tamberlo.Requests.Repricing;
import dev.untaint.examples.tamberlo.Requests.TextChange;
import dev.untaint.examples.tamberlo.Requests.View;
import org.jspecify.annotations.Nullable;

/**
 * The public API, keyed by user id. Each handler checks the user's account, then calls the responsible service, the
 * configuration and the supporting services in parallel.
 */
public final class Gateway {
    public static final String NAME = "gateway";

    public static final QueryRef<View, Object> VIEW_PRICES = declareQuery("view_prices");
    public static final QueryRef<View, Object> VIEW_LISTING = declareQuery("view_listing");
    public static final QueryRef<View, Object> VIEW_ACCOUNT = declareQuery("view_account");
    public static final QueryRef<View, Object> VIEW_DASHBOARD = declareQuery("view_dashboard");

    public static final CommandRef<Checkout, Object> CHECKOUT = declareCommand("checkout", Checkout.class);
    public static final CommandRef<Dispute, Object> OPEN_DISPUTE = declareCommand("open_dispute", Dispute.class);
    public static final CommandRef<NewShop, Object> OPEN_SHOP = declareCommand("open_shop", NewShop.class);
    public static final CommandRef<ListingChange, Object> SAVE_LISTING =
            declareCommand("save_listing", ListingChange.class);
    public static final CommandRef<Repricing, Object> REPRICE = declareCommand("reprice", Repricing.class);
    public static final CommandRef<TextChange, Object> REQUEST_PAYOUT =
            declareCommand("request_payout", TextChange.class);
    public static final CommandRef<TextChange, Object> SET_ADDRESS = declareCommand("set_address", TextChange.class);
    public static final CommandRef<NumberChange, Object> SET_PAYOUT_RATE =
            declareCommand("set_payout_rate", NumberChange.class);
    public static final CommandRef<NumberChange, Object> GRANT_POINTS =
            declareCommand("grant_points", NumberChange.class);
    public static final CommandRef<ConfigChange, Object> SET_SETTING =
            declareCommand("set_setting", ConfigChange.class);
    public static final CommandRef<ConfigChange, Object> SAVE_CONFIG =
            declareCommand("save_config", ConfigChange.class);

    private static final Field<Long> SUSPENDED = Field.int64("suspended");

    private final SupportingServices supporting;
    private final Service.Builder service = Service.named(NAME);

    Gateway(SupportingServices supporting) {
        this.supporting = supporting;
    }

    /** Adds the calls that serve {@code request} for {@code user}, and returns the source of the response. */
    @FunctionalInterface
    private interface Route<C, R> {
        CallResult<?> addCalls(C calls, String user, R request);
    }

    record Account(long points, long chargedCents) {}

    record Dashboard(long balanceCents, long lastPayoutCents, long messageCount, Pricing.Statistics statistics) {}

    Service.Builder define() {
        routeQuery(VIEW_PRICES, (calls, user, view) -> calls.add(Catalog.GET_PRICES, view.id()));
        routeQuery(VIEW_LISTING, (calls, user, view) -> calls.add(Catalog.GET_PAGE, view.id()));
        routeQuery(VIEW_ACCOUNT, (calls, user, view) -> addAccountCalls(calls, view.id()));
        routeQuery(VIEW_DASHBOARD, (calls, user, view) -> addDashboardCalls(calls, view.id()));

        routeCommand(
                CHECKOUT,
                (calls, user, checkout) ->
                        calls.add(Order.CHECKOUT, checkout.order(), new Order.Purchase(user, checkout.listing())));
        routeCommand(OPEN_DISPUTE, (calls, user, dispute) -> calls.add(Order.OPEN_DISPUTE, dispute.id(), user));
        routeCommand(OPEN_SHOP, (calls, user, request) -> calls.add(Seller.OPEN_SHOP, user, request.shop()));
        routeCommand(
                SAVE_LISTING,
                (calls, user, change) ->
                        calls.add(Catalog.SAVE_LISTING, change.listing().id(), change.listing()));
        routeCommand(REPRICE, (calls, user, request) -> calls.add(Pricing.REPRICE, user, request.listings()));
        routeCommand(
                REQUEST_PAYOUT, (calls, user, request) -> calls.add(Payout.PAY_BALANCE, request.id(), request.text()));
        routeCommand(SET_ADDRESS, (calls, user, change) -> calls.add(Seller.SET_ADDRESS, change.id(), change.text()));
        routeCommand(
                SET_PAYOUT_RATE,
                (calls, user, change) -> calls.add(Seller.SET_PAYOUT_RATE, change.id(), change.number()));
        routeCommand(GRANT_POINTS, (calls, user, grant) -> calls.add(Loyalty.GRANT_POINTS, grant.id(), grant.number()));
        routeCommand(SET_SETTING, (calls, user, change) -> calls.add(Config.SET_SETTING, Config.KEY, change.setting()));
        routeCommand(SAVE_CONFIG, (calls, user, change) -> calls.add(Config.SAVE_ALL, Config.KEY, change.setting()));
        return service.query(Audit.EXPORT_KEYS, Audit::exportKeys, PUBLIC);
    }

    private static CallResult<Account> addAccountCalls(ParallelQueries calls, String buyer) {
        CallResult<Long> points = calls.add(Loyalty.GET_POINTS, buyer);
        CallResult<Long> charged = calls.add(Payment.GET_CHARGED_CENTS, buyer);
        return () -> new Account(points.get(), charged.get());
    }

    private static CallResult<Dashboard> addDashboardCalls(ParallelQueries calls, String seller) {
        CallResult<Long> balance = calls.add(Ledger.GET_BALANCE, seller);
        CallResult<Long> lastPayout = calls.add(Payout.GET_LAST_PAYOUT, seller);
        CallResult<Long> messageCount = calls.add(Notification.GET_MESSAGE_COUNT, seller);
        CallResult<Pricing.Statistics> statistics = calls.add(Pricing.GET_STATISTICS, seller);
        return () -> new Dashboard(balance.get(), lastPayout.get(), messageCount.get(), statistics.get());
    }

    private void routeQuery(QueryRef<View, Object> handler, Route<ParallelQueries, View> route) {
        QueryHandler<View, Object> body = (context, view) -> {
            ParallelQueries calls = context.parallel();
            supporting.addQueryCalls(calls, view.envelope().tree());
            return serveRequest(context, view.envelope(), calls, route.addCalls(calls, context.key(), view));
        };
        service.query(handler, body, PUBLIC);
    }

    private <R extends Requests.Request> void routeCommand(
            CommandRef<R, Object> handler, Route<ParallelCalls, R> route) {
        CommandHandler<R, Object> body = (context, request) -> {
            ParallelCalls calls = context.parallel();
            supporting.addCommandCalls(calls, request.envelope().tree());
            return serveRequest(context, request.envelope(), calls, route.addCalls(calls, context.key(), request));
        };
        service.command(handler, body, PUBLIC, RESUBMITTABLE);
    }

    private static @Nullable Object serveRequest(
            QueryContext context, Envelope envelope, ParallelQueries calls, CallResult<?> response) {
        if (context.atLeast(SUSPENDED, 1)) {
            throw new HandlerFailedException("account " + context.key() + " is suspended");
        }
        if (envelope.checksTerms()) {
            calls.add(Config.GET_SETTING, Config.KEY, Config.TERMS_VERSION.name());
        }
        calls.join();
        return response.get();
    }

    private static QueryRef<View, Object> declareQuery(String name) {
        return QueryRef.of(NAME, name, View.class, Object.class);
    }

    private static <R> CommandRef<R, Object> declareCommand(String name, Class<R> requestType) {
        return CommandRef.of(NAME, name, requestType, Object.class);
    }
}
