package dev.untaint.examples.tamberlo;

import dev.untaint.api.CommandRef;
import dev.untaint.api.Field;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;

/** Buyers' payment accounts, keyed by buyer id. */
final class Payment {
    static final String NAME = "payment";

    static final QueryRef<Void, Long> GET_CHARGED_CENTS = QueryRef.of(NAME, "get_charged_cents", Long.class);
    static final CommandRef<Long, Void> CHARGE = CommandRef.of(NAME, "charge", Long.class);

    private static final Field<Long> CHARGED_CENTS = Field.int64("charged_cents");

    private Payment() {}

    static Service.Builder define() {
        return Service.named(NAME)
                .query(GET_CHARGED_CENTS, context -> context.getOrDefault(CHARGED_CENTS, 0L))
                .voidCommand(CHARGE, (context, cents) -> context.add(CHARGED_CENTS, cents));
    }
}
