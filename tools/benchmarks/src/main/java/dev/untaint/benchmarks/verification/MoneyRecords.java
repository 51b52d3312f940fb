package dev.untaint.benchmarks.verification;

import dev.untaint.benchmarks.workload.Workload;
import dev.untaint.examples.tamberlo.Ledger;
import dev.untaint.examples.tamberlo.Payout;
import dev.untaint.examples.tamberlo.Seller;
import dev.untaint.json.JsonCodec;
import dev.untaint.oracle.Value;
import dev.untaint.oracle.replay.Action;
import dev.untaint.oracle.replay.RecordedStep;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;

/**
 * The recorded rates, sales and transfers of one slice's keys, for {@link MoneyAudit}. A seller has each of the three
 * in another service, and so perhaps in another slice. Threads may add the steps of different shards at once.
 */
final class MoneyRecords {
    /** A seller's payout rate without the attacker's writes, and with them. */
    record Rates(long attackFree, long withoutRepair) {}

    /** The settlements of the sales from {@code firstSaleId} up to the next change have read {@code rates}. */
    record RateChange(long firstSaleId, Rates rates) {}

    record RateHistory(String seller, List<RateChange> changes) {}

    /** The proceeds of a seller's sales at each of the {@link Rates}, and the cents of the attempted transfers. */
    record SellerTotals(String seller, long attackFreeCents, long withoutRepairCents, long transferredCents) {
        SellerTotals plus(SellerTotals other) {
            return new SellerTotals(
                    seller,
                    attackFreeCents + other.attackFreeCents,
                    withoutRepairCents + other.withoutRepairCents,
                    transferredCents + other.transferredCents);
        }
    }

    private static final Rates NO_RATES = new Rates(0, 0);

    // The steps of one key arrive in order. A sale has the id of its checkout, also if it is settled again.
    private final Map<String, Rates> presentRates = new ConcurrentHashMap<>();
    private final Map<String, Long2ObjectMap<Rates>> ratesBySale = new ConcurrentHashMap<>();
    private final Map<String, Long2LongMap> pricesBySale = new ConcurrentHashMap<>();
    private final Map<String, Long2LongMap> centsByTransfer = new ConcurrentHashMap<>();

    static long parseCents(Value.Bytes transfer) {
        return Objects.requireNonNull(JsonCodec.decode(transfer.bytes(), Payout.Transfer.class))
                .cents();
    }

    void addStep(RecordedStep step) {
        String seller = step.target().key().name();
        long saleId = step.request().senderId();
        for (Action action : step.actions()) {
            if (action instanceof Action.Put(String field, Value.Int(long rate))
                    && field.equals(Seller.PAYOUT_RATE.name())) {
                boolean isForged = step.request().principal().equals(Workload.ATTACKER);
                presentRates.put(
                        seller,
                        new Rates(isForged ? presentRates.getOrDefault(seller, NO_RATES).attackFree : rate, rate));
            } else if (action instanceof Action.Get(String field) && field.equals(Seller.PAYOUT_RATE.name())) {
                ratesBySale
                        .computeIfAbsent(seller, _ -> new Long2ObjectOpenHashMap<>(1))
                        .put(saleId, presentRates.getOrDefault(seller, NO_RATES));
            } else if (action instanceof Action.Add(String field, long delta) && field.equals(Ledger.SALES.name())) {
                pricesBySale
                        .computeIfAbsent(seller, _ -> new Long2LongOpenHashMap(1))
                        .put(saleId, -delta);
            } else if (action instanceof Action.Emit emit && emit.type().equals(Payout.TRANSFER.name())) {
                centsByTransfer
                        .computeIfAbsent(seller, _ -> new Long2LongOpenHashMap(1))
                        .putIfAbsent(emit.effectId(), parseCents(emit.payload()));
            }
        }
    }

    /** Returns the rates of all sales, and forgets them. */
    List<RateHistory> takeRates() {
        List<RateHistory> histories = new ArrayList<>();
        ratesBySale.forEach((seller, rates) -> {
            List<RateChange> changes = new ArrayList<>();
            for (long saleId : rates.keySet().longStream().sorted().toArray()) {
                if (changes.isEmpty() || !changes.getLast().rates.equals(rates.get(saleId))) {
                    changes.add(new RateChange(saleId, rates.get(saleId)));
                }
            }
            histories.add(new RateHistory(seller, changes));
        });
        ratesBySale.clear();
        return histories;
    }

    /** {@code rates} are those of the sellers whose sales this slice has. A seller may get two totals. */
    List<SellerTotals> computeTotals(List<RateHistory> rates, LongPredicate isAttempted) {
        List<SellerTotals> totals = new ArrayList<>();
        rates.forEach(history -> totals.add(sumProceeds(history)));
        centsByTransfer.forEach((seller, transfers) -> totals.add(new SellerTotals(
                seller,
                0,
                0,
                transfers.long2LongEntrySet().stream()
                        .filter(transfer -> isAttempted.test(transfer.getLongKey()))
                        .mapToLong(Long2LongMap.Entry::getLongValue)
                        .sum())));
        return totals;
    }

    private SellerTotals sumProceeds(RateHistory history) {
        NavigableMap<Long, Rates> ratesByFirstSale = new TreeMap<>(Map.of(Long.MIN_VALUE, NO_RATES));
        history.changes.forEach(change -> ratesByFirstSale.put(change.firstSaleId, change.rates));
        long attackFreeCents = 0;
        long withoutRepairCents = 0;
        for (Long2LongMap.Entry sale : pricesBySale
                .getOrDefault(history.seller, Long2LongMaps.EMPTY_MAP)
                .long2LongEntrySet()) {
            Rates rates = Objects.requireNonNull(ratesByFirstSale.floorEntry(sale.getLongKey()))
                    .getValue();
            attackFreeCents += sale.getLongValue() * rates.attackFree / Seller.FULL_RATE;
            withoutRepairCents += sale.getLongValue() * rates.withoutRepair / Seller.FULL_RATE;
        }
        return new SellerTotals(history.seller, attackFreeCents, withoutRepairCents, 0);
    }
}
