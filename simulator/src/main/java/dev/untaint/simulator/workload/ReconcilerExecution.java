package dev.untaint.simulator.workload;

import dev.untaint.core.record.Value;
import dev.untaint.core.step.Execution;
import dev.untaint.core.step.ServiceCode;
import dev.untaint.core.step.StepContext;
import dev.untaint.core.step.StepException;
import dev.untaint.core.step.StepResult;
import org.jspecify.annotations.Nullable;

/**
 * The reconciler of {@link EffectType#TRANSFER}. It takes what was paid in excess from {@link #FIELD}. It also changes
 * a field that random programs read, and sends a child if the effect has lost its emit.
 */
public record ReconcilerExecution(CallRegistry registry, ServiceCode.PayloadChange change) implements Execution {
    public static final String FIELD = "balance";

    /** A null payload counts as 0. */
    public static long computeDelta(byte @Nullable [] before, byte @Nullable [] after) {
        return (after == null ? 0 : EffectType.decodePayload(after))
                - (before == null ? 0 : EffectType.decodePayload(before));
    }

    @Override
    public void resume(StepContext step) {
        long delta = computeDelta(change.before(), change.after());
        try {
            step.add(FIELD, delta);
            step.apply(ProgramGenerator.FIELDS.getFirst(), ServiceOperation.MIX.name(), new Value.Int(delta));
            if (change.after() == null) {
                ServiceKey ledger = ProgramService.BOOKING.target();
                step.send(
                        ledger.service(),
                        ledger.key(),
                        Program.COMMAND_HANDLER,
                        registry.encode(ProgramService.BOOKING, delta),
                        0);
            }
            step.end(new StepResult.Return(new byte[0]));
        } catch (StepException error) {
            step.end(new StepResult.Fail(error.getOutcome(), String.valueOf(error.getMessage())));
        }
    }

    @Override
    public void abort() {}
}
