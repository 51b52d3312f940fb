package dev.untaint.benchmarks.ordinary;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.examples.ordinary.Accounts;
import dev.untaint.examples.ordinary.Buyers;
import dev.untaint.examples.ordinary.Listings;
import dev.untaint.examples.ordinary.Orders;
import dev.untaint.examples.ordinary.Payment;
import dev.untaint.examples.ordinary.Sellers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** One order of 100 cents earns 80. After a forged rate, the bank has transferred 99. */
class OrdinaryAuditTest {
    private final ClientRecords clients = new ClientRecords();
    private final Map<String, Orders.Order> orders = new HashMap<>(Map.of("1", createOrder(80)));
    private final List<Payment> transfers = new ArrayList<>(List.of(new Payment("night0", "s", 99)));
    private Accounts.Account account = new Accounts.Account(-19, 99);

    OrdinaryAuditTest() {
        clients.payoutPercents.put("s", 80L);
        clients.listings.put("l", new Listings.Listing("s", 100, 5));
        clients.addOrder(1, "b", new Buyers.Purchase("p", "l", 1));
    }

    @Test
    void acceptsAReconciledOverpayment() {
        assertThat(listFailedChecks()).isEmpty();
    }

    @Test
    void rejectsARenumberedOrder() {
        orders.clear();
        orders.put("2", createOrder(80));

        assertThat(listFailedChecks()).containsExactly("lost_orders", "wrong_orders");
    }

    @Test
    void rejectsAnUncorrectedOrder() {
        orders.put("1", createOrder(99));

        assertThat(listFailedChecks()).containsExactly("wrong_orders");
    }

    @Test
    void rejectsAnAccountThatOmitsTheOverpayment() {
        account = new Accounts.Account(0, 80);

        assertThat(listFailedChecks()).containsExactly("wrong_seller_accounts");
    }

    @Test
    void rejectsASecondTransferForTheSameNight() {
        transfers.add(new Payment("night0", "s", 80));

        assertThat(listFailedChecks()).containsExactly("repeated_effects", "wrong_seller_accounts");
    }

    private List<String> listFailedChecks() {
        var stored = new StoredRecords(
                orders,
                Map.of("s", account),
                Map.of("s", new Sellers.Seller("", 80)),
                Map.of("l", new Listings.Listing("s", 100, 4)),
                Map.of("b", new Buyers.Buyer(1, 100, 0)));
        var effects = new OrdinaryAudit.Effects(
                List.of(new Payment("p", "b", 100)), transfers, List.of(new Buyers.Confirmation("b", 1, 100)));
        return new OrdinaryAudit(clients, stored, effects)
                .errorCounts.entrySet().stream()
                        .filter(entry -> entry.getValue() > 0)
                        .map(Map.Entry::getKey)
                        .toList();
    }

    private static Orders.Order createOrder(long proceedsCents) {
        return new Orders.Order("b", "l", 1, 100, proceedsCents);
    }
}
