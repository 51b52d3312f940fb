package dev.untaint.oracle.replay;

import dev.untaint.oracle.Value;
import java.util.List;

/** How a step ends: with the reply of its call, or with a wait. */
public sealed interface StepEnd permits Reply, StepEnd.Wait, StepEnd.Sleep {
    /** The next step starts when all {@code calls} have replied. */
    record Wait(List<OutgoingCall> calls) implements StepEnd {}

    record Sleep(long durationMillis) implements StepEnd {}

    record OutgoingCall(Target target, Value.Bytes input) {}
}
