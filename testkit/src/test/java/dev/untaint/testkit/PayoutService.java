package dev.untaint.testkit;

import static dev.untaint.api.HandlerOption.PUBLIC;
import static dev.untaint.api.HandlerOption.RESUBMITTABLE;
import static java.util.Objects.requireNonNullElse;

import dev.untaint.api.CommandContext;
import dev.untaint.api.CommandRef;
import dev.untaint.api.EffectType;
import dev.untaint.api.Field;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Pays a key's rate through a bank. Each emit is also added to a field, so after any repairs that field has the sum of
 * the corrected history's emits. Thread-safe.
 */
final class PayoutService {
    /** Without a compensator or a reconciler, with the first, and with the second. */
    static final List<String> TYPES = List.of("payout", "reservation", "transfer");

    static final CommandRef<Long, Void> SET_RATE = CommandRef.of("payouts", "set_rate", Long.class);
    static final CommandRef<String, Void> PAY = CommandRef.of("payouts", "pay", String.class);
    static final CommandRef<String, Void> PAY_IN_CHILD = CommandRef.of("payouts", "pay_in_child", String.class);

    /** Returns the emitted sum of a type, less what its reconciler has booked. */
    static final QueryRef<String, Long> GET_DUE = QueryRef.of("payouts", "get_due", String.class, Long.class);

    private static final Field<Long> RATE = Field.int64("rate");

    record Payment(String key, String type, long amount) {}

    enum BankState {
        UP,
        DOWN,
        LOSES_RESPONSES
    }

    /** By effect id, those that are executed and not reversed. */
    final Map<String, Payment> payments = new ConcurrentHashMap<>();

    volatile BankState bankState = BankState.UP;

    Service createService() {
        return Service.named("payouts")
                .voidCommand(SET_RATE, (context, rate) -> context.set(RATE, rate), PUBLIC, RESUBMITTABLE)
                .voidCommand(PAY, PayoutService::payRate, PUBLIC, RESUBMITTABLE)
                .voidCommand(
                        PAY_IN_CHILD,
                        (context, type) -> {
                            if (context.getOrDefault(RATE, 0L) > 1) {
                                context.send(PAY, context.key(), type);
                            }
                        },
                        PUBLIC,
                        RESUBMITTABLE)
                .query(
                        GET_DUE,
                        (context, type) -> context.getOrDefault(getEmittedField(type), 0L)
                                - context.getOrDefault(getBookedField(type), 0L),
                        PUBLIC)
                .effect(getEffectType("payout"), this::executePayment)
                .effect(getEffectType("reservation"), this::executePayment, (id, _) -> payments.remove(id))
                .effect(getEffectType("transfer"), this::executePayment)
                .reconciler(
                        getEffectType("transfer"),
                        (context, before, after) -> context.add(
                                getBookedField("transfer"),
                                (after == null ? 0 : after.amount) - (before == null ? 0 : before.amount)))
                .build();
    }

    private static void payRate(CommandContext context, String type) {
        long amount = requireNonNullElse(context.get(RATE), 0L);
        if (amount > 0) {
            context.add(getEmittedField(type), amount);
            context.emit(getEffectType(type), new Payment(context.key(), type, amount));
        }
    }

    private void executePayment(String effectId, Payment payment) throws IOException {
        BankState state = bankState;
        if (state != BankState.DOWN) {
            payments.put(effectId, payment);
        }
        if (state != BankState.UP) {
            throw new IOException("the bank's state is " + state);
        }
    }

    private static EffectType<Payment> getEffectType(String type) {
        return new EffectType<>(type, Payment.class);
    }

    private static Field<Long> getEmittedField(String type) {
        return Field.int64("emitted_" + type);
    }

    private static Field<Long> getBookedField(String type) {
        return Field.int64("booked_" + type);
    }
}
