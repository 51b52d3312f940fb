package dev.untaint.simulator.workload;

import dev.untaint.model.record.Value;
import dev.untaint.model.step.Execution;
import dev.untaint.model.step.ServiceCode;
import dev.untaint.model.step.StepContext;
import dev.untaint.model.step.StepException;
import dev.untaint.model.step.StepResult;
import dev.untaint.simulator.cluster.ClusterOptions;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * The reconciler of {@link EffectType#TRANSFER}. It takes what was paid in excess from {@link #FIELD}. It also changes
 * a field that random programs read, and sends a child if the effect has lost its emit.
 */
public record ReconcilerExecution(CallRegistry registry, ServiceCode.PayloadChange change) implements Execution {
    public static final String FIELD = "balance";

    /** Adds its input to a field. */
    private static final Program BOOKING = Program.createCommand(
            new ServiceKey(ClusterOptions.getServiceName(0), "k0"),
            new Instruction.PlusRegister(new Instruction.Add("b", 1)));

    /** A null payload counts as 0. */
    public static long computeDelta(byte @Nullable [] before, byte @Nullable [] after) {
        return parseAmount(after) - parseAmount(before);
    }

    private static long parseAmount(byte @Nullable [] payload) {
        return payload == null || payload.length == 0 ? 0 : Long.parseLong(new String(payload, StandardCharsets.UTF_8));
    }

    @Override
    public void resume(StepContext step) {
        long delta = computeDelta(change.before(), change.after());
        try {
            step.add(FIELD, delta);
            step.apply(ProgramGenerator.FIELDS.getFirst(), ServiceOperation.MIX.name(), new Value.Int(delta));
            if (change.after() == null) {
                ServiceKey ledger = BOOKING.target();
                step.send(ledger.service(), ledger.key(), Program.COMMAND_HANDLER, registry.encode(BOOKING, delta), 0);
            }
            step.end(new StepResult.Return(new byte[0]));
        } catch (StepException error) {
            step.end(new StepResult.Fail(error.getOutcome(), String.valueOf(error.getMessage())));
        }
    }

    @Override
    public void abort() {}
}
