package dev.untaint.examples.tamberlo;

import dev.untaint.api.CommandContext;
import dev.untaint.api.CommandRef;
import dev.untaint.api.Field;
import dev.untaint.api.HandlerFailedException;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;

/** Stock levels, keyed by listing id. */
final class Inventory {
    static final String NAME = "inventory";

    static final QueryRef<Void, Long> GET_STOCK = QueryRef.of(NAME, "get_stock", Long.class);
    static final CommandRef<Long, Void> RESTOCK = CommandRef.of(NAME, "restock", Long.class);
    static final CommandRef<Long, Void> RESERVE = CommandRef.of(NAME, "reserve", Long.class);

    private static final Field<Long> STOCK = Field.int64("stock");

    private Inventory() {}

    static Service.Builder define() {
        return Service.named(NAME)
                .query(GET_STOCK, context -> context.getOrDefault(STOCK, 0L))
                .voidCommand(RESTOCK, (context, quantity) -> context.add(STOCK, quantity))
                .voidCommand(RESERVE, Inventory::reserve);
    }

    private static void reserve(CommandContext context, long quantity) {
        if (!context.atLeast(STOCK, quantity)) {
            throw new HandlerFailedException("listing " + context.key() + " has a stock below " + quantity);
        }
        context.add(STOCK, -quantity);
    }
}
