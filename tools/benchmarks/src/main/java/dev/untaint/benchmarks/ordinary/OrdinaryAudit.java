package dev.untaint.benchmarks.ordinary;

import dev.untaint.examples.ordinary.Accounts;
import dev.untaint.examples.ordinary.Buyers;
import dev.untaint.examples.ordinary.Listings;
import dev.untaint.examples.ordinary.Orders;
import dev.untaint.examples.ordinary.Payment;
import dev.untaint.examples.ordinary.Sellers;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares the stored records and the received effects with what the honest clients have recorded. */
final class OrdinaryAudit {
    private static final int MAX_EXAMPLES_PER_CHECK = 3;

    /** The payloads that the outside world has received, one for each effect id. */
    record Effects(List<Payment> charges, List<Payment> transfers, List<Buyers.Confirmation> confirmations) {}

    /** By check, the number of errors. */
    final Map<String, Long> errorCounts = new LinkedHashMap<>();

    /** The first few errors of each check. */
    final List<String> violations = new ArrayList<>();

    private final ClientRecords clients;
    private final StoredRecords stored;
    private final Effects effects;

    OrdinaryAudit(ClientRecords clients, StoredRecords stored, Effects effects) {
        this.clients = clients;
        this.stored = stored;
        this.effects = effects;
        reportErrors("failed_requests", clients.failures.stream());
        checkOrders();
        checkEffects();
        checkSellers();
        checkBuyers();
        Map<String, Long> soldCounts = clients.sumOrders(Orders.Order::listing, Orders.Order::quantity);
        compareRecords("wrong_listings", stored.listings(), (id, _) -> {
            Listings.Listing initial = clients.getListing(id);
            return new Listings.Listing(
                    initial.seller(), initial.priceCents(), initial.stock() - soldCounts.getOrDefault(id, 0L));
        });
    }

    private void checkOrders() {
        reportErrors(
                "lost_orders",
                clients.orders.keySet().stream()
                        .filter(number -> !stored.orders().containsKey(number.toString())));
        compareRecords("wrong_orders", stored.orders(), (number, _) -> clients.orders.get(Long.valueOf(number)));
    }

    private void checkEffects() {
        Map<String, Long> counts = Stream.concat(
                        Stream.concat(effects.charges.stream(), effects.transfers.stream())
                                .map(payment -> "payment " + payment.reference() + " of " + payment.account()),
                        effects.confirmations.stream().map(email -> "confirmation " + email.orderNumber()))
                .collect(Collectors.groupingBy(name -> name, Collectors.counting()));
        reportErrors("repeated_effects", counts.entrySet().stream().filter(entry -> entry.getValue() > 1));
        Set<Long> confirmedNumbers = effects.confirmations.stream()
                .map(Buyers.Confirmation::orderNumber)
                .collect(Collectors.toSet());
        reportErrors(
                "wrong_confirmations",
                Stream.concat(confirmedNumbers.stream(), clients.orders.keySet().stream())
                        .filter(number -> confirmedNumbers.contains(number) != clients.orders.containsKey(number)));
    }

    private void checkSellers() {
        Map<String, Long> proceeds =
                clients.sumOrders(order -> clients.getListing(order.listing()).seller(), Orders.Order::proceedsCents);
        Map<String, Long> transfers = sumPayments(effects.transfers);
        compareRecords("wrong_seller_accounts", stored.accounts(), (seller, _) -> {
            long paidCents = transfers.getOrDefault(seller, 0L);
            return new Accounts.Account(proceeds.getOrDefault(seller, 0L) - paidCents, paidCents);
        });
        compareRecords(
                "wrong_payout_rates",
                stored.sellers(),
                (id, seller) -> new Sellers.Seller(seller.address(), clients.payoutPercents.getOrDefault(id, 0L)));
    }

    private void checkBuyers() {
        Map<String, Long> orderCounts = clients.sumOrders(Orders.Order::buyer, _ -> 1);
        Map<String, Long> totals = clients.sumOrders(Orders.Order::buyer, Orders.Order::totalCents);
        Map<String, Long> charges = sumPayments(effects.charges);
        compareRecords("wrong_buyer_accounts", stored.buyers(), (buyer, _) -> {
            long spentCents = totals.getOrDefault(buyer, 0L);
            return new Buyers.Buyer(
                    orderCounts.getOrDefault(buyer, 0L), spentCents, charges.getOrDefault(buyer, 0L) - spentCents);
        });
    }

    private <R> void compareRecords(
            String check, Map<String, R> records, BiFunction<String, R, @Nullable R> getExpected) {
        reportErrors(check, records.entrySet().stream().flatMap(entry -> {
            R expected = getExpected.apply(entry.getKey(), entry.getValue());
            return entry.getValue().equals(expected) ? Stream.empty() : Stream.of(entry + ", expected " + expected);
        }));
    }

    private void reportErrors(String check, Stream<?> errors) {
        List<?> list = errors.toList();
        errorCounts.put(check, (long) list.size());
        list.stream().limit(MAX_EXAMPLES_PER_CHECK).forEach(error -> violations.add(check + ": " + error));
    }

    private static Map<String, Long> sumPayments(List<Payment> payments) {
        return payments.stream()
                .collect(Collectors.groupingBy(Payment::account, Collectors.summingLong(Payment::cents)));
    }
}
