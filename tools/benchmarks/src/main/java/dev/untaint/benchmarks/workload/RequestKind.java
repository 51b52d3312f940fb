package dev.untaint.benchmarks.workload;

import dev.untaint.api.CommandRef;
import dev.untaint.api.HandlerRef;
import dev.untaint.examples.tamberlo.Gateway;

/** The gateway's handlers, each with the calls that it makes whatever its envelope says. */
public enum RequestKind {
    VIEW_PRICES(Gateway.VIEW_PRICES, 2, 0, 2),
    VIEW_LISTING(Gateway.VIEW_LISTING, 4, 0, 3),
    VIEW_ACCOUNT(Gateway.VIEW_ACCOUNT, 3, 0, 2),
    VIEW_DASHBOARD(Gateway.VIEW_DASHBOARD, 5, 0, 2),
    CHECKOUT(Gateway.CHECKOUT, 6, 9, 3),
    OPEN_DISPUTE(Gateway.OPEN_DISPUTE, 3, 0, 3),
    OPEN_SHOP(Gateway.OPEN_SHOP, 2, 0, 4),
    SAVE_LISTING(Gateway.SAVE_LISTING, 3, 0, 3),
    REPRICE(Gateway.REPRICE, 2 + Marketplace.REPRICED_LISTING_COUNT, 0, 3),
    REQUEST_PAYOUT(Gateway.REQUEST_PAYOUT, 3, 3, 3),
    SET_ADDRESS(Gateway.SET_ADDRESS, 2, 0, 2),
    SET_PAYOUT_RATE(Gateway.SET_PAYOUT_RATE, 2, 0, 2),
    GRANT_POINTS(Gateway.GRANT_POINTS, 2, 0, 2),
    SET_SETTING(Gateway.SET_SETTING, 2, 0, 2),
    SAVE_CONFIG(Gateway.SAVE_CONFIG, 2, 0, 2);

    private final String handlerName;
    private final boolean command;
    private final int callCount;
    private final int childCallCount;
    private final int depth;

    RequestKind(HandlerRef<?, ?> handler, int callCount, int childCallCount, int depth) {
        this.handlerName = handler.name();
        this.command = handler instanceof CommandRef<?, ?>;
        this.callCount = callCount;
        this.childCallCount = childCallCount;
        this.depth = depth;
    }

    public String getHandlerName() {
        return handlerName;
    }

    public boolean isCommand() {
        return command;
    }

    /** Returns the number of synchronous calls, with the root. */
    int getCallCount() {
        return callCount;
    }

    /** Returns the number of calls of the child request, or 0 if it sends none. */
    public int getChildCallCount() {
        return childCallCount;
    }

    int getDepth() {
        return depth;
    }
}
