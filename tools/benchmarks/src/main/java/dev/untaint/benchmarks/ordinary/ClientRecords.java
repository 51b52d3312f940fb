package dev.untaint.benchmarks.ordinary;

import dev.untaint.examples.ordinary.Buyers;
import dev.untaint.examples.ordinary.Listings;
import dev.untaint.examples.ordinary.Orders;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * What the honest clients have sent and been told. Prices and payout rates never change after the set-up.
 * Thread-safe.
 */
final class ClientRecords {
    final Map<String, Long> payoutPercents = new ConcurrentSkipListMap<>();
    final Map<String, Listings.Listing> listings = new ConcurrentSkipListMap<>();

    /** By acknowledged order number, what the order would be without the attack. */
    final Map<Long, Orders.Order> orders = new ConcurrentHashMap<>();

    /** The honest requests that were refused, or got a wrong response. */
    final Queue<String> failures = new ConcurrentLinkedQueue<>();

    void addOrder(long number, String buyer, Buyers.Purchase purchase) {
        Listings.Listing listing = getListing(purchase.listing());
        long totalCents = listing.priceCents() * purchase.quantity();
        long proceedsCents = totalCents * Objects.requireNonNull(payoutPercents.get(listing.seller())) / 100;
        if (orders.put(
                        number,
                        new Orders.Order(buyer, purchase.listing(), purchase.quantity(), totalCents, proceedsCents))
                != null) {
            failures.add("two purchases got the order number " + number);
        }
    }

    Listings.Listing getListing(String id) {
        return Objects.requireNonNull(listings.get(id), id);
    }

    /** Sums {@code getAmount} over the orders with the same {@code getGroup}. */
    Map<String, Long> sumOrders(Function<Orders.Order, String> getGroup, ToLongFunction<Orders.Order> getAmount) {
        return orders.values().stream().collect(Collectors.groupingBy(getGroup, Collectors.summingLong(getAmount)));
    }
}
