package dev.untaint.oracle.replay;

import dev.untaint.oracle.RequestIds;
import dev.untaint.oracle.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The code that is deployed during a repair, and the inputs that the system derives for steps without an original. */
public interface Application {
    /**
     * One version of a handler.
     *
     * @param isOtherCode it may differ from the code of the call's time, so it needs a confirmation
     * @param isLookupResult the lookup from the version of that time ends at it. Only such code runs a new call.
     */
    record Code(Application application, boolean isOtherCode, boolean isLookupResult) {}

    boolean isReplayable(Target root);

    Handler createHandler(CallSite call, Value.Bytes input);

    /**
     * Returns the deployed handlers, as {@link Versions} orders them. A rerun uses the first that reproduces its
     * original. {@code order} is that of the call's first record, or else of its predecessor.
     */
    default List<Code> listVersions(CallSite call, Order order) {
        return List.of(new Code(this, false, true));
    }

    /** Returns the failure of a call or send to a service that was retired at {@code order}, or null. */
    default @Nullable Reply findRefusal(Target target, Order order) {
        return null;
    }

    /** Returns whether an original's call got {@code reply} because its service was retired. */
    default boolean isRefusal(Reply reply) {
        return false;
    }

    /** Returns the id of the new child that replaces the child {@code abortedId}, which a cutover has aborted. */
    long deriveReplacementId(long abortedId);

    /** {@code occurrence} counts the call's earlier sends with the same {@code target} and {@code delayMillis}. */
    long deriveChildId(CallSite call, Target target, long delayMillis, int occurrence);

    /** {@code occurrence} counts the call's earlier emits of {@code type}. */
    long deriveEffectId(CallSite call, String type, int occurrence);

    default long deriveTimeMillis(Order order) {
        return RequestIds.getTimeMillis(order.timestamp());
    }

    /** Returns the end of a new sleep. Only its milliseconds are defined: the other bits may avoid ties. */
    default long deriveWakeTimestamp(long predecessorTimestamp, long durationMillis, long requestId) {
        return RequestIds.addMillis(predecessorTimestamp, durationMillis);
    }

    default boolean hasCompensator(String service, String effectType) {
        return false;
    }

    default boolean hasReconciler(String service, String effectType) {
        return false;
    }

    /** Only originals have this limit: like any repair, a replay may leave a key beyond it. */
    default int getMaxFieldsPerKey() {
        return Integer.MAX_VALUE;
    }
}
