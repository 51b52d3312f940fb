package dev.untaint.examples.tamberlo;

import dev.untaint.api.CommandContext;
import dev.untaint.api.CommandRef;
import dev.untaint.api.Field;
import dev.untaint.api.HandlerOption;
import dev.untaint.api.ParallelCalls;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import java.util.List;

/**
 * Double-entry bookkeeping. A seller's key holds that seller's {@link #ACCOUNTS}, which sum to zero. An order's key
 * holds its settlement. One platform-wide key counts the fees of all sellers.
 */
public final class Ledger {
    public static final String NAME = "ledger";

    public static final Field<Long> SALES = Field.int64("sales");
    public static final Field<Long> PAYABLE = Field.int64("payable");
    public static final Field<Long> PAID_OUT = Field.int64("paid_out");
    public static final Field<Long> FEES = Field.int64("fees");
    public static final List<Field<Long>> ACCOUNTS = List.of(SALES, PAYABLE, PAID_OUT, FEES);
    /** The sum of the overpayments that repairs have found. The payable balance may be negative by that much. */
    public static final Field<Long> OVERPAID = Field.int64("overpaid");

    public static final Field<Long> TOTAL_FEES = Field.int64("total_fees");
    public static final Field<Long> SETTLED_RATE = Field.int64("settled_rate");
    public static final String PLATFORM_KEY = "platform";

    static final QueryRef<Void, Long> GET_BALANCE = QueryRef.of(NAME, "get_balance", Long.class);
    static final CommandRef<Sale, Void> SETTLE = CommandRef.of(NAME, "settle", Sale.class);

    /** Moves the whole payable balance to the paid-out account, and returns it. */
    static final CommandRef<String, Long> WITHDRAW = CommandRef.of(NAME, "withdraw", String.class, Long.class);

    /** Takes the cents by which a transfer exceeds its payout in the repaired history, which may be negative. */
    static final CommandRef<Long, Void> BOOK_OVERPAYMENT = CommandRef.of(NAME, "book_overpayment", Long.class);

    private static final CommandRef<Entry, Void> POST_ENTRY = CommandRef.of(NAME, "post_entry", Entry.class);
    private static final CommandRef<Long, Void> COUNT_FEE = CommandRef.of(NAME, "count_fee", Long.class);

    private static final Field<String> LAST_PAYEE = Field.string("last_payee");

    /** The settlement itself, and its tax, fraud and analytics calls. */
    private static final int SETTLEMENT_TREE_SIZE = 4;

    private final SupportingServices supporting;

    Ledger(SupportingServices supporting) {
        this.supporting = supporting;
    }

    record Sale(String seller, long priceCents) {}

    record Entry(long proceedsCents, long feeCents) {}

    Service.Builder define() {
        return Service.named(NAME)
                .query(GET_BALANCE, context -> context.getOrDefault(PAYABLE, 0L))
                .voidCommand(SETTLE, this::settle, HandlerOption.RESUBMITTABLE)
                .voidCommand(POST_ENTRY, Ledger::postEntry)
                .voidCommand(COUNT_FEE, (context, cents) -> context.add(TOTAL_FEES, cents))
                .command(WITHDRAW, Ledger::withdraw)
                .voidCommand(BOOK_OVERPAYMENT, Ledger::bookOverpayment, HandlerOption.RESUBMITTABLE)
                .rule(
                        "only overpayments make the payable balance negative",
                        (key, fields) -> fields.getOrDefault(PAYABLE, 0L) >= -fields.getOrDefault(OVERPAID, 0L));
    }

    private void settle(CommandContext context, Sale sale) {
        if (context.get(SETTLED_RATE) != null) {
            return;
        }
        long rate = context.call(Seller.GET_PAYOUT_RATE, sale.seller());
        long proceedsCents = sale.priceCents() * rate / Seller.FULL_RATE;
        long feeCents = sale.priceCents() - proceedsCents;
        // The entry comes first: nothing may count or announce a sale that is not in the books.
        context.call(POST_ENTRY, sale.seller(), new Entry(proceedsCents, feeCents));
        context.set(SETTLED_RATE, rate);

        ParallelCalls calls = context.parallel();
        calls.add(COUNT_FEE, PLATFORM_KEY, feeCents);
        calls.add(Pricing.RECORD_SALE, sale.seller(), proceedsCents);
        calls.add(Notification.ANNOUNCE_SALE, sale.seller(), proceedsCents);
        supporting.addCommandCalls(
                calls, new CallTree(SETTLEMENT_TREE_SIZE, 2, context.key().hashCode()));
        calls.join();
    }

    private static void postEntry(CommandContext context, Entry entry) {
        context.add(SALES, -(entry.proceedsCents() + entry.feeCents()));
        context.add(PAYABLE, entry.proceedsCents());
        context.add(FEES, entry.feeCents());
    }

    private static long withdraw(CommandContext context, String payee) {
        long balanceCents = context.getOrDefault(PAYABLE, 0L);
        if (balanceCents > 0) {
            context.add(PAYABLE, -balanceCents);
            context.add(PAID_OUT, balanceCents);
            context.set(LAST_PAYEE, payee);
        }
        return Math.max(0, balanceCents);
    }

    private static void bookOverpayment(CommandContext context, long cents) {
        context.add(PAYABLE, -cents);
        context.add(PAID_OUT, cents);
        context.add(OVERPAID, Math.max(0, cents));
    }
}
