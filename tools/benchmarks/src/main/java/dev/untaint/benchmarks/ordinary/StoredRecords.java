package dev.untaint.benchmarks.ordinary;

import dev.untaint.api.QueryRef;
import dev.untaint.benchmarks.profile.BenchmarkException;
import dev.untaint.benchmarks.verification.RetryPolicy;
import dev.untaint.client.ServiceClient;
import dev.untaint.examples.ordinary.Accounts;
import dev.untaint.examples.ordinary.Buyers;
import dev.untaint.examples.ordinary.Listings;
import dev.untaint.examples.ordinary.Orders;
import dev.untaint.examples.ordinary.Sellers;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The records that the services return to their public queries, each by its key. */
record StoredRecords(
        Map<String, Orders.Order> orders,
        Map<String, Accounts.Account> accounts,
        Map<String, Sellers.Seller> sellers,
        Map<String, Listings.Listing> listings,
        Map<String, Buyers.Buyer> buyers) {
    private static final int MAX_QUERIES_IN_FLIGHT = 32;

    /** Reads all orders up to the counter's value, and the other records that {@code clients} know of. */
    static StoredRecords read(ServiceClient services, ClientRecords clients, RetryPolicy retries) {
        var reader = new Reader(services, retries);
        long lastNumber = reader.readRecords(Orders.GET_LAST_NUMBER, Stream.of(Orders.COUNTER_KEY))
                .getOrDefault(Orders.COUNTER_KEY, 0L);
        return new StoredRecords(
                reader.readRecords(
                        Orders.GET_ORDER, LongStream.rangeClosed(1, lastNumber).mapToObj(Long::toString)),
                reader.readRecords(Accounts.GET_ACCOUNT, clients.payoutPercents.keySet().stream()),
                reader.readRecords(Sellers.GET_SELLER, clients.payoutPercents.keySet().stream()),
                reader.readRecords(Listings.GET_LISTING, clients.listings.keySet().stream()),
                reader.readRecords(
                        Buyers.GET_BUYER,
                        clients.orders.values().stream()
                                .map(Orders.Order::buyer)
                                .distinct()));
    }

    private record Reader(ServiceClient services, RetryPolicy retries) {
        <O> Map<String, O> readRecords(QueryRef<Void, O> query, Stream<String> keys) {
            return keys.gather(
                            Gatherers.mapConcurrent(MAX_QUERIES_IN_FLIGHT, key -> Map.entry(key, runQuery(query, key))))
                    .filter(entry -> !entry.getValue().isNull())
                    .collect(Collectors.toMap(
                            Map.Entry::getKey,
                            entry -> JsonMapper.shared().treeToValue(entry.getValue(), query.outputType())));
        }

        private JsonNode runQuery(QueryRef<Void, ?> query, String key) {
            try {
                return retries.run(
                        query.name() + " of " + key,
                        _ -> services.call("auditor", query.service(), key, query.name(), null)
                                .requireSuccess()
                                .body());
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new BenchmarkException("interrupted in " + query.name() + " of " + key, e);
            }
        }
    }
}
