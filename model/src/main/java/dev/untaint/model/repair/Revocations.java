package dev.untaint.model.repair;

import dev.untaint.model.record.Cause;
import java.util.List;
import java.util.function.ToLongFunction;

/** Decides whether committed repairs have revoked a {@link Cause}, so that it can have no consequence. */
public final class Revocations {
    /** What one repair has decided, as in its {@link Closure}. */
    public interface Decisions {
        int epoch();

        long findCause(long id);

        List<Cause.DeclaredType> declaredTypes();
    }

    /** The result of a series of repairs. */
    public enum State {
        VALID,
        REVOKED,
        /** A compensator may have run, which no later repair takes back. */
        COMPENSATED
    }

    private Revocations() {}

    /** {@code repairs} are in epoch order. */
    public static boolean isRevoked(Cause cause, List<? extends Decisions> repairs) {
        return getEmitterState(cause, repairs) != State.VALID || getEmitState(cause, repairs) != State.VALID;
    }

    /** Considers only whether the cause's request is removed. */
    public static State getEmitterState(Cause cause, List<? extends Decisions> repairs) {
        return getState(cause, repairs, repair -> repair.findCause(cause.requestId()));
    }

    /** Considers only the cause's emit. A decision about its effect overrides that about all equal emits. */
    public static State getEmitState(Cause cause, List<? extends Decisions> repairs) {
        long keptId = Cause.deriveKeptId(cause.effectId());
        return getState(cause, repairs, repair -> {
            long decision = repair.findCause(keptId);
            return decision != Closure.NO_CAUSE ? decision : repair.findCause(cause.emitId());
        });
    }

    private static State getState(Cause cause, List<? extends Decisions> repairs, ToLongFunction<Decisions> finder) {
        State state = State.VALID;
        for (Decisions repair : repairs) {
            Cause.Kind kind = cause.resolveKind(repair.declaredTypes());
            if (repair.epoch() <= cause.epoch() || kind == Cause.Kind.RECONCILED) {
                continue;
            }
            long decision = finder.applyAsLong(repair);
            if (decision == Closure.NO_CAUSE) {
                continue;
            } else if (!MemberBatch.isKept(decision) && kind == Cause.Kind.COMPENSABLE) {
                return State.COMPENSATED;
            }
            state = MemberBatch.isKept(decision) ? State.VALID : State.REVOKED;
        }
        return state;
    }
}
