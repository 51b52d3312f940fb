package dev.untaint.model.repair;

import dev.untaint.model.record.Cause;
import java.util.List;

/** Decides whether committed repairs have revoked a {@link Cause}, so that it can have no consequence. */
public final class Revocations {
    /** What one repair has decided, as in its {@link Closure}. */
    public interface Decisions {
        int epoch();

        long findCause(long id);
    }

    private Revocations() {}

    /** {@code repairs} are in epoch order. */
    public static boolean isRevoked(Cause cause, List<? extends Decisions> repairs) {
        return isRevoked(cause, cause.requestId(), repairs) || isRevoked(cause, cause.emitId(), repairs);
    }

    /** Considers only {@code id}, which is the cause's request or its emit. */
    public static boolean isRevoked(Cause cause, long id, List<? extends Decisions> repairs) {
        boolean isRevoked = false;
        for (Decisions repair : repairs) {
            long decision = repair.epoch() > cause.epoch() ? repair.findCause(id) : Closure.NO_CAUSE;
            isRevoked = decision == Closure.NO_CAUSE ? isRevoked : !MemberBatch.isKept(decision);
            if (isRevoked && cause.kind() == Cause.Kind.COMPENSABLE) {
                return true;
            }
        }
        return isRevoked;
    }
}
