package dev.untaint.api;

/**
 * A group of calls that run in parallel. None starts before {@link #join}.
 *
 * {@snippet :
 * var calls = context.parallel();
 * CallResult<Long> price = calls.add(Pricing.GET_PRICE, listingId);
 * CallResult<Long> stock = calls.add(Inventory.GET_STOCK, listingId);
 * calls.join();
 * return new Offer(price.get(), stock.get());
 * }
 */
public interface ParallelQueries {
    /** Adds a call of a query handler. */
    <I, O> CallResult<O> add(QueryRef<I, O> handler, String key, I input);

    /** Adds a call of a query handler that has no input. */
    <O> CallResult<O> add(QueryRef<Void, O> handler, String key);

    /**
     * Ends the step, runs the calls added since the last join, and waits for all of them.
     *
     * @throws UntaintException the failure of the first call, in the order added, that failed
     */
    void join();
}
