package dev.untaint.examples.tamberlo;

import dev.untaint.api.CommandContext;
import dev.untaint.api.CommandRef;
import dev.untaint.api.Field;
import dev.untaint.api.Operation;
import dev.untaint.api.ParallelCalls;
import dev.untaint.api.QueryContext;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import dev.untaint.api.ValueType;
import java.util.List;

/** Sales statistics, keyed by seller id, and the price suggestions that follow from them. */
public final class Pricing {
    public static final String NAME = "pricing";

    public static final Operation<Long, Long> KEEP_MAXIMUM = new Operation<Long, Long>(
            "keep_maximum",
            ValueType.INT64,
            ValueType.INT64,
            (current, candidate) -> current == null ? candidate : Math.max(current, candidate));

    static final QueryRef<Void, Statistics> GET_STATISTICS = QueryRef.of(NAME, "get_statistics", Statistics.class);
    static final CommandRef<Long, Void> RECORD_SALE = CommandRef.of(NAME, "record_sale", Long.class);
    static final CommandRef<Listings, Void> REPRICE = CommandRef.of(NAME, "reprice", Listings.class);

    private static final Field<Long> SALE_COUNT = Field.int64("sale_count");
    private static final Field<Long> PROCEEDS_CENTS = Field.int64("proceeds_cents");
    private static final Field<Long> HIGHEST_CENTS = Field.int64("highest_cents");

    private Pricing() {}

    /** The listings to reprice. */
    public record Listings(List<String> ids) {}

    record Statistics(long saleCount, long proceedsCents, long highestCents) {}

    static Service.Builder define() {
        return Service.named(NAME)
                .operation(KEEP_MAXIMUM)
                .query(GET_STATISTICS, Pricing::getStatistics)
                .voidCommand(RECORD_SALE, Pricing::recordSale)
                .voidCommand(REPRICE, Pricing::reprice);
    }

    private static Statistics getStatistics(QueryContext context) {
        return new Statistics(
                context.getOrDefault(SALE_COUNT, 0L),
                context.getOrDefault(PROCEEDS_CENTS, 0L),
                context.getOrDefault(HIGHEST_CENTS, 0L));
    }

    private static void recordSale(CommandContext context, long proceedsCents) {
        context.add(SALE_COUNT, 1);
        context.add(PROCEEDS_CENTS, proceedsCents);
        context.apply(HIGHEST_CENTS, KEEP_MAXIMUM, proceedsCents);
    }

    private static void reprice(CommandContext context, Listings listings) {
        Statistics statistics = getStatistics(context);
        long meanCents = statistics.proceedsCents() / Math.max(1, statistics.saleCount());
        long suggestedCents = (meanCents + statistics.highestCents()) / 2;
        ParallelCalls calls = context.parallel();
        listings.ids().forEach(listing -> calls.add(Catalog.SUGGEST_PRICE, listing, suggestedCents));
        calls.join();
    }
}
