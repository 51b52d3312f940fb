package dev.untaint.benchmarks.verification;

import dev.untaint.api.Field;
import dev.untaint.examples.tamberlo.Audit.KeyExport;
import dev.untaint.examples.tamberlo.Ledger;
import java.util.ArrayList;
import java.util.List;

/** Checks that each seller's accounts sum to zero, and that the platform's fee counter is the sum of their fees. */
public final class LedgerCheck {
    private static final int MAX_VIOLATION_COUNT = 10;

    private LedgerCheck() {}

    /**
     * Reads the ledger from the shards, and returns the first few violations.
     *
     * @param nodesWereKilled if so, a settlement may have failed between posting its entry and counting its fee
     */
    public static List<String> check(KeyReader reader, List<String> sellers, boolean nodesWereKilled)
            throws InterruptedException {
        KeyExport platform =
                reader.readKeys(Ledger.NAME, List.of(Ledger.PLATFORM_KEY)).getFirst();
        return findViolations(
                sellers, reader.readKeys(Ledger.NAME, sellers), getCents(platform, Ledger.TOTAL_FEES), nodesWereKilled);
    }

    static List<String> findViolations(
            List<String> sellers, List<KeyExport> books, long totalFeeCents, boolean nodesWereKilled) {
        var violations = new ArrayList<String>();
        long feeCents =
                books.stream().mapToLong(book -> getCents(book, Ledger.FEES)).sum();
        if (nodesWereKilled ? totalFeeCents > feeCents : totalFeeCents != feeCents) {
            violations.add("the fee counter is " + totalFeeCents + ", but the sellers' fees sum to " + feeCents);
        }
        for (int index = 0; index < books.size() && violations.size() < MAX_VIOLATION_COUNT; index++) {
            KeyExport book = books.get(index);
            long sumCents = Ledger.ACCOUNTS.stream()
                    .mapToLong(account -> getCents(book, account))
                    .sum();
            if (sumCents != 0 || getCents(book, Ledger.PAYABLE) < -getCents(book, Ledger.OVERPAID)) {
                violations.add("the accounts of " + sellers.get(index) + " do not balance: " + book.integers());
            }
        }
        return violations;
    }

    static long getCents(KeyExport export, Field<Long> field) {
        return export.integers().getOrDefault(field.name(), 0L);
    }
}
