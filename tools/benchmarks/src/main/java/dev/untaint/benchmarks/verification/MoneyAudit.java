package dev.untaint.benchmarks.verification;

import dev.untaint.benchmarks.workload.Workload;
import dev.untaint.examples.tamberlo.Audit;
import dev.untaint.examples.tamberlo.Ledger;
import dev.untaint.examples.tamberlo.Payout;
import dev.untaint.examples.tamberlo.Seller;
import dev.untaint.json.JsonCodec;
import dev.untaint.oracle.Value;
import dev.untaint.oracle.replay.Action;
import dev.untaint.oracle.replay.EffectPairing;
import dev.untaint.oracle.replay.RecordedStep;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;

/**
 * Computes sellers' money from the recorded rates, sales and transfers alone, without Tamberlo's handlers or the
 * corrected history. Thread-safe.
 */
final class MoneyAudit {
    /** A seller's payout rate without the attacker's writes, and with them. */
    private record Rates(long attackFree, long withoutRepair) {}

    /** The steps of one key arrive in order. A sale has the id of its checkout, also if it is settled again. */
    private static final class SellerRecords {
        final Long2ObjectMap<Rates> ratesBySale = new Long2ObjectOpenHashMap<>();
        final Long2LongMap pricesBySale = new Long2LongOpenHashMap();
        final Long2LongMap centsByTransfer = new Long2LongOpenHashMap();
        Rates rates = new Rates(0, 0);

        long sumProceeds(ToLongFunction<Rates> getRate) {
            return pricesBySale.long2LongEntrySet().stream()
                    .mapToLong(sale -> sale.getLongValue()
                            * getRate.applyAsLong(ratesBySale.get(sale.getLongKey()))
                            / Seller.FULL_RATE)
                    .sum();
        }
    }

    private final Map<String, SellerRecords> recordsBySeller = new ConcurrentHashMap<>();

    /** Each member of {@link SellerRecords} belongs to the thread that reads the seller's key in one service. */
    void addStep(RecordedStep step) {
        String key = step.target().key().name();
        for (Action action : step.actions()) {
            if (action instanceof Action.Put(String field, Value.Int(long rate))
                    && field.equals(Seller.PAYOUT_RATE.name())) {
                SellerRecords records = getRecords(key);
                boolean isForged = step.request().principal().equals(Workload.ATTACKER);
                records.rates = new Rates(isForged ? records.rates.attackFree : rate, rate);
            } else if (action instanceof Action.Get(String field) && field.equals(Seller.PAYOUT_RATE.name())) {
                SellerRecords records = getRecords(key);
                records.ratesBySale.put(step.request().senderId(), records.rates);
            } else if (action instanceof Action.Add(String field, long delta) && field.equals(Ledger.SALES.name())) {
                getRecords(key).pricesBySale.put(step.request().senderId(), -delta);
            } else if (action instanceof Action.Emit emit && emit.type().equals(Payout.TRANSFER.name())) {
                getRecords(key).centsByTransfer.putIfAbsent(emit.effectId(), parseCents(emit.payload()));
            }
        }
    }

    /** {@code books} has the ledger's key of each of {@code sellers}. */
    SellerMoney computeMoney(List<String> sellers, List<Audit.KeyExport> books) {
        return SellerMoney.compute(
                sellers.stream()
                        .map(seller -> getRecords(seller).sumProceeds(Rates::attackFree))
                        .toList(),
                sellers.stream()
                        .map(seller -> getRecords(seller).sumProceeds(Rates::withoutRepair))
                        .toList(),
                books.stream()
                        .map(book -> LedgerCheck.getCents(book, Ledger.PAID_OUT)
                                + LedgerCheck.getCents(book, Ledger.PAYABLE))
                        .toList());
    }

    /** Returns the cents that the bank has been told to transfer to {@code seller}, plus those that are held. */
    long sumTransfers(String seller, LongPredicate isAttempted, EffectPairing pairing) {
        long heldCents = pairing.held().stream()
                .filter(emit -> emit.key().name().equals(seller) && emit.type().equals(Payout.TRANSFER.name()))
                .mapToLong(emit -> parseCents(emit.payload()))
                .sum();
        long attemptedCents = getRecords(seller).centsByTransfer.long2LongEntrySet().stream()
                .filter(transfer -> isAttempted.test(transfer.getLongKey()))
                .mapToLong(Long2LongMap.Entry::getLongValue)
                .sum();
        return attemptedCents + heldCents;
    }

    private SellerRecords getRecords(String seller) {
        return recordsBySeller.computeIfAbsent(seller, _ -> new SellerRecords());
    }

    private static long parseCents(Value.Bytes payload) {
        return Objects.requireNonNull(JsonCodec.decode(payload.bytes(), Payout.Transfer.class))
                .cents();
    }
}
