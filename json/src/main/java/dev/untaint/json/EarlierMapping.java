package dev.untaint.json;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The mapping of {@code 346f68fe}: sets and maps have their hash order. A call that this release has left unfinished
 * keeps that mapping, or it would diverge from its record.
 */
public final class EarlierMapping {
    private static final ScopedValue<Boolean> ENABLED = ScopedValue.newInstance();

    private static final ScopedValue<Boolean> OPERATION_HAS_HASH_ORDER = ScopedValue.newInstance();

    private EarlierMapping() {}

    /** Runs {@code handler} on this thread with the earlier mapping. */
    public static <T> T runWith(Supplier<T> handler) {
        return ScopedValue.where(ENABLED, true).call(handler::get);
    }

    /** Runs {@code decoder} with an operation's own order, which does not depend on the call that applies it. */
    public static <T> @Nullable T runForOperation(boolean usesStoredOrder, Supplier<@Nullable T> decoder) {
        return ScopedValue.where(OPERATION_HAS_HASH_ORDER, !usesStoredOrder).call(decoder::get);
    }

    static boolean usesHashOrder() {
        return OPERATION_HAS_HASH_ORDER.orElse(ENABLED.isBound());
    }
}
