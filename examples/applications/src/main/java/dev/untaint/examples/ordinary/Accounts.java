package dev.untaint.examples.ordinary;

import static dev.untaint.api.HandlerOption.PUBLIC;
import static dev.untaint.api.HandlerOption.RESUBMITTABLE;

import dev.untaint.api.CommandContext;
import dev.untaint.api.CommandRef;
import dev.untaint.api.EffectType;
import dev.untaint.api.Field;
import dev.untaint.api.QueryContext;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import dev.untaint.examples.EffectEndpoint;
import java.util.List;

/** Sellers' accounts, keyed by seller id, and the nightly payout runs, keyed by night. */
public final class Accounts {
    public static final String NAME = "accounts";

    /** Pays each seller's balance, and returns the cents of all transfers. */
    public static final CommandRef<PayoutRun, Long> RUN_PAYOUTS =
            CommandRef.of(NAME, "run_payouts", PayoutRun.class, Long.class);

    /** Takes the cents that an operator grants. */
    public static final CommandRef<Long, Void> GRANT_BONUS = CommandRef.of(NAME, "grant_bonus", Long.class);

    public static final QueryRef<Void, Account> GET_ACCOUNT = QueryRef.of(NAME, "get_account", Account.class);
    public static final EffectType<Payment> TRANSFER = new EffectType<>("bank_transfer", Payment.class);

    static final CommandRef<Long, Void> CREDIT_SALE = CommandRef.of(NAME, "credit_sale", Long.class);

    private static final CommandRef<String, Long> PAY_BALANCE =
            CommandRef.of(NAME, "pay_balance", String.class, Long.class);
    private static final CommandRef<Long, Void> BOOK_PAYMENT = CommandRef.of(NAME, "book_payment", Long.class);
    private static final Field<Account> ACCOUNT = Field.json("account", Account.class);
    private static final Field<Long> TOTAL_CENTS = Field.int64("total_cents");

    private Accounts() {}

    /** {@code payableCents} is negative while the seller has been paid too much. */
    public record Account(long payableCents, long paidCents) {}

    /** The input of {@link #RUN_PAYOUTS}. */
    public record PayoutRun(List<String> sellers) {}

    static Service define(EffectEndpoint effects) {
        return Service.named(NAME)
                .command(RUN_PAYOUTS, Accounts::runPayouts, PUBLIC, RESUBMITTABLE)
                .voidCommand(GRANT_BONUS, Accounts::creditAccount, PUBLIC, RESUBMITTABLE)
                .voidCommand(CREDIT_SALE, Accounts::creditAccount)
                .command(PAY_BALANCE, Accounts::payBalance)
                .voidCommand(BOOK_PAYMENT, Accounts::bookPayment, RESUBMITTABLE)
                .query(GET_ACCOUNT, Accounts::getAccount, PUBLIC)
                .effect(TRANSFER, effects.createHandler(TRANSFER))
                .reconciler(TRANSFER, Payment.createReconciler(BOOK_PAYMENT))
                .build();
    }

    private static long runPayouts(CommandContext context, PayoutRun run) {
        long totalCents = 0;
        for (String seller : run.sellers) {
            totalCents += context.call(PAY_BALANCE, seller, context.key());
        }
        context.set(TOTAL_CENTS, totalCents);
        return totalCents;
    }

    private static long payBalance(CommandContext context, String night) {
        long cents = Math.max(0, getAccount(context).payableCents);
        if (cents > 0) {
            bookPayment(context, cents);
            context.emit(TRANSFER, new Payment(night, context.key(), cents));
        }
        return cents;
    }

    private static void creditAccount(CommandContext context, long cents) {
        Account account = getAccount(context);
        context.set(ACCOUNT, new Account(account.payableCents + cents, account.paidCents));
    }

    private static void bookPayment(CommandContext context, long cents) {
        Account account = getAccount(context);
        context.set(ACCOUNT, new Account(account.payableCents - cents, account.paidCents + cents));
    }

    private static Account getAccount(QueryContext context) {
        return context.getOrDefault(ACCOUNT, new Account(0, 0));
    }
}
