package dev.untaint.examples.tamberlo;

import dev.untaint.api.CallResult;
import dev.untaint.api.CommandContext;
import dev.untaint.api.CommandRef;
import dev.untaint.api.EffectType;
import dev.untaint.api.Field;
import dev.untaint.api.HandlerOption;
import dev.untaint.api.ParallelQueries;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import dev.untaint.examples.EffectEndpoint;

/** Messages to sellers, keyed by seller id. An email is irreversible. */
final class Notification {
    static final String NAME = "notification";

    static final QueryRef<Void, Long> GET_MESSAGE_COUNT = QueryRef.of(NAME, "get_message_count", Long.class);
    static final CommandRef<Long, Void> ANNOUNCE_SALE = CommandRef.of(NAME, "announce_sale", Long.class);
    static final CommandRef<Long, Void> MAIL_STATEMENT = CommandRef.of(NAME, "mail_statement", Long.class);

    private static final Field<Long> MESSAGE_COUNT = Field.int64("message_count");
    private static final Field<Long> ANNOUNCED_CENTS = Field.int64("announced_cents");
    private static final Field<String> LAST_STATEMENT = Field.string("last_statement");
    private static final EffectType<Email> EMAIL = new EffectType<>("email", Email.class);

    private Notification() {}

    record Email(String seller, String subject) {}

    static Service.Builder define(EffectEndpoint effects) {
        return Service.named(NAME)
                .query(GET_MESSAGE_COUNT, context -> context.getOrDefault(MESSAGE_COUNT, 0L))
                .voidCommand(ANNOUNCE_SALE, Notification::announceSale)
                .voidCommand(MAIL_STATEMENT, Notification::mailStatement, HandlerOption.RESUBMITTABLE)
                .effect(EMAIL, effects.createHandler(EMAIL));
    }

    private static void announceSale(CommandContext context, long cents) {
        context.add(ANNOUNCED_CENTS, cents);
        sendEmail(context, "You earned " + cents + " cents");
    }

    private static void mailStatement(CommandContext context, long paidCents) {
        ParallelQueries calls = context.parallel();
        CallResult<String> address = calls.add(Seller.GET_ADDRESS, context.key());
        CallResult<Long> rate = calls.add(Seller.GET_PAYOUT_RATE, context.key());
        calls.join();
        String subject = "Paid " + paidCents + " cents at rate " + rate.get() + " to " + address.get();
        context.set(LAST_STATEMENT, subject);
        sendEmail(context, subject);
    }

    private static void sendEmail(CommandContext context, String subject) {
        context.add(MESSAGE_COUNT, 1);
        context.emit(EMAIL, new Email(context.key(), subject));
    }
}
