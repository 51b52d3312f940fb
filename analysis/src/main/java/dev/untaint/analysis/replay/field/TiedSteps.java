package dev.untaint.analysis.replay.field;

import dev.untaint.analysis.replay.read.KeyName;
import dev.untaint.analysis.replay.read.ReplayRefusedException;
import dev.untaint.model.replay.StepOrder;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The steps of one key that have long tie paths. Refuses a replay if two have no known order. Not thread-safe. */
final class TiedSteps {
    private static final int ENTRY_BYTES = 40;

    private final FieldScope scope;
    private final KeyName key;
    private final NavigableSet<StepOrder> orders = new TreeSet<>();

    TiedSteps(FieldScope scope, KeyName key) {
        this.scope = scope;
        this.key = key;
    }

    /** Returns whether the order of {@code step} matters, and may be ambiguous. */
    static boolean needsCheck(@Nullable PlacedStep step) {
        return step != null
                && step.site().order().tiePath().length > StepOrder.MIN_OMISSION_INDEX
                && !step.getOps().isEmpty();
    }

    /** If any two orders are ambiguous, so are two adjacent ones. */
    void replaceStep(@Nullable PlacedStep before, @Nullable PlacedStep after) {
        if (before != null && orders.remove(before.site().order())) {
            scope.byteCount -= ENTRY_BYTES + before.site().order().getTieBytes();
        }
        if (after != null && needsCheck(after) && orders.add(after.site().order())) {
            StepOrder order = after.site().order();
            scope.byteCount += ENTRY_BYTES + order.getTieBytes();
            checkOrders(order, orders.lower(order));
            checkOrders(order, orders.higher(order));
        }
    }

    private void checkOrders(StepOrder order, @Nullable StepOrder adjacent) {
        if (adjacent != null && order.isAmbiguousWith(adjacent)) {
            throw new ReplayRefusedException("two long chains of new child requests reach key " + key.key()
                    + " of service " + key.service() + " at the same timestamp, and their order is unknown;"
                    + " use the mode `remove`");
        }
    }
}
