package dev.untaint.benchmarks.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.examples.tamberlo.Audit;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LedgerCheckTest {
    private static final List<String> SELLERS = List.of("s0", "s1");

    @Test
    void acceptsBalancedBooks() {
        assertThat(LedgerCheck.findViolations(SELLERS, List.of(createBook(80), createBook(80)), 40, false))
                .isEmpty();
    }

    @Test
    void namesTheSellerWhoseAccountsDoNotSumToZero() {
        assertThat(LedgerCheck.findViolations(SELLERS, List.of(createBook(80), createBook(81)), 40, true))
                .singleElement()
                .asString()
                .contains("s1");
    }

    @Test
    void feeCounterMayLagOnlyAfterKilledNodes() {
        List<Audit.KeyExport> books = List.of(createBook(80), createBook(80));

        assertThat(LedgerCheck.findViolations(SELLERS, books, 20, false)).hasSize(1);
        assertThat(LedgerCheck.findViolations(SELLERS, books, 20, true)).isEmpty();
        assertThat(LedgerCheck.findViolations(SELLERS, books, 60, true)).hasSize(1);
    }

    private static Audit.KeyExport createBook(long payableCents) {
        return new Audit.KeyExport(Map.of("sales", -100L, "payable", payableCents, "fees", 20L), Map.of());
    }
}
