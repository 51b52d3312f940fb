package dev.untaint.oracle.replay;

import dev.untaint.oracle.RequestIds;
import dev.untaint.oracle.Value;
import java.util.List;

/** The code that is deployed during a repair, and the inputs that the system derives for steps without an original. */
public interface Application {
    boolean isReplayable(Target root);

    Handler createHandler(CallSite call, Value.Bytes input);

    /** Returns the deployed versions of the code. A rerun uses the first that reproduces its original. */
    default List<Application> listVersions(CallSite call) {
        return List.of(this);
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
