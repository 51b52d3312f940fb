package dev.untaint.benchmarks.verification;

import dev.untaint.examples.tamberlo.Audit;
import dev.untaint.examples.tamberlo.Ledger;
import dev.untaint.examples.tamberlo.Payout;
import dev.untaint.oracle.replay.RepairResult;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Computes sellers' money from the {@link MoneyRecords} of all slices alone, without Tamberlo's handlers or the
 * corrected history. Thread-safe.
 */
final class MoneyAudit {
    private final Map<String, MoneyRecords.SellerTotals> totalsBySeller = new ConcurrentHashMap<>();

    void addTotals(MoneyRecords.SellerTotals totals) {
        totalsBySeller.merge(totals.seller(), totals, MoneyRecords.SellerTotals::plus);
    }

    /** Counts a held transfer like an attempted one. */
    void addHeldEmit(RepairResult.Emit emit) {
        if (emit.type().equals(Payout.TRANSFER.name())) {
            addTotals(new MoneyRecords.SellerTotals(emit.key().name(), 0, 0, MoneyRecords.parseCents(emit.payload())));
        }
    }

    /** {@code books} has the ledger's key of each of {@code sellers}. */
    SellerMoney computeMoney(List<String> sellers, List<Audit.KeyExport> books) {
        return SellerMoney.compute(
                sellers.stream()
                        .map(seller -> getTotals(seller).attackFreeCents())
                        .toList(),
                sellers.stream()
                        .map(seller -> getTotals(seller).withoutRepairCents())
                        .toList(),
                books.stream()
                        .map(book -> LedgerCheck.getCents(book, Ledger.PAID_OUT)
                                + LedgerCheck.getCents(book, Ledger.PAYABLE))
                        .toList());
    }

    /** Returns the cents that the bank has been told to transfer to {@code seller}, plus those that are held. */
    long getTransferredCents(String seller) {
        return getTotals(seller).transferredCents();
    }

    private MoneyRecords.SellerTotals getTotals(String seller) {
        return totalsBySeller.getOrDefault(seller, new MoneyRecords.SellerTotals(seller, 0, 0, 0));
    }
}
