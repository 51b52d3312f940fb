package dev.untaint.model.replay;

import dev.untaint.model.step.CallTarget;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A synchronous call that a step makes.
 *
 * @param calleeId the index of the corresponding call among the original's calls, or else a negative one from
 *     {@link DerivedIds}
 * @param target null if it equals that of the corresponding call, with the input
 * @param rejected the target is invalid or exceeds a limit, so the call fails without running
 */
public record OutgoingCall(long calleeId, @Nullable CallTarget target, boolean rejected) {
    boolean isEquivalent(OutgoingCall other) {
        return calleeId == other.calleeId
                && rejected == other.rejected
                && (target == null
                        ? other.target == null
                        : other.target != null && Arrays.equals(target.input(), other.target.input()));
    }
}
