package dev.untaint.runtime.json;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The mapping of {@code 346f68fe}: sets and maps have their hash order, and a write drops unknown members. A call that
 * this release has left unfinished keeps that mapping, or it would diverge from its record.
 */
public final class EarlierMapping {
    private static final ScopedValue<Boolean> ENABLED = ScopedValue.newInstance();

    private static final ScopedValue<Boolean> IN_OPERATION = ScopedValue.newInstance();

    private EarlierMapping() {}

    /** Runs {@code handler} on this thread with the earlier mapping. */
    public static <T> T runWith(Supplier<T> handler) {
        return ScopedValue.where(ENABLED, true).call(handler::get);
    }

    static boolean isEnabled() {
        return ENABLED.isBound();
    }

    /**
     * Runs {@code decoder} with the hash orders that are the same in every JVM. A repair runs an operation again, and
     * does not know which release ran it first.
     */
    public static <T> @Nullable T runForOperation(Supplier<@Nullable T> decoder) {
        return ScopedValue.where(IN_OPERATION, true).call(decoder::get);
    }

    static boolean isInOperation() {
        return IN_OPERATION.isBound();
    }
}
