package dev.untaint.examples.ordinary;

import static dev.untaint.api.HandlerOption.PUBLIC;

import dev.untaint.api.CommandContext;
import dev.untaint.api.CommandRef;
import dev.untaint.api.Field;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;

/** Orders, keyed by their numbers, and the counter of those. Buyers have seen the numbers, so the counter is pinned. */
public final class Orders {
    public static final String NAME = "orders";
    public static final String COUNTER_KEY = "counter";

    /** Returns null if the order does not exist. */
    public static final QueryRef<Void, Order> GET_ORDER = QueryRef.of(NAME, "get_order", Order.class);

    public static final QueryRef<Void, Long> GET_LAST_NUMBER = QueryRef.of(NAME, "get_last_number", Long.class);

    /** Takes a count, and returns the first of that many new numbers. */
    static final CommandRef<Long, Long> TAKE_NUMBERS = CommandRef.of(NAME, "take_numbers", Long.class, Long.class);

    static final CommandRef<Order, Void> CREATE_ORDER = CommandRef.of(NAME, "create_order", Order.class);

    private static final Field<Long> LAST_NUMBER = Field.int64("last_number");
    private static final Field<Order> ORDER = Field.json("order", Order.class);

    private Orders() {}

    /** {@code proceedsCents} is the seller's part of {@code totalCents}. */
    public record Order(String buyer, String listing, long quantity, long totalCents, long proceedsCents) {}

    static Service define() {
        return Service.named(NAME)
                .command(TAKE_NUMBERS, Orders::takeNumbers)
                .voidCommand(CREATE_ORDER, Orders::createOrder)
                .query(GET_ORDER, context -> context.get(ORDER), PUBLIC)
                .query(GET_LAST_NUMBER, context -> context.getOrDefault(LAST_NUMBER, 0L), PUBLIC)
                .pin(LAST_NUMBER)
                .build();
    }

    private static long takeNumbers(CommandContext context, long count) {
        long lastNumber = context.getOrDefault(LAST_NUMBER, 0L);
        context.set(LAST_NUMBER, lastNumber + count);
        return lastNumber + 1;
    }

    private static void createOrder(CommandContext context, Order order) {
        context.set(ORDER, order);
    }
}
