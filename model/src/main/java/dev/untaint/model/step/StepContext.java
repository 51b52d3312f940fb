package dev.untaint.model.step;

import dev.untaint.model.record.Op;
import dev.untaint.model.record.Value;
import java.util.List;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * One step of a call, which holds the lock of its key. The handler may use it from any one thread, but {@link #end}
 * belongs to the owner thread.
 *
 * <p>Each op may throw {@link StepException}. The step has then failed, even if the handler goes on: further ops throw
 * too, and the call fails when the step ends. Byte arrays are shared, so neither side may change them.
 */
public interface StepContext {
    /** Returns the results of the previous step's {@link StepResult.Call}, or the event of its await; else nothing. */
    List<CallOutput> getCallOutputs();

    /**
     * Returns whether the step has no op yet, and the records of the request's earlier calls are not yet known to be
     * durable. If so, the host should not write, send or emit: it ends the step with {@link
     * StepResult.AwaitConfirmations}, and runs that op in the next step. Other commands can then use the key
     * meanwhile. Always false in a query handler.
     */
    boolean needsConfirmations();

    /** Returns the cluster time at the start of the step. */
    long getTimeMillis();

    /** The host must call this before the handler first uses {@link Invocation#randomSeed}, which records the seed. */
    default void markRandomUse() {}

    Value get(String field);

    /** Returns the present fields, sorted by name. */
    NavigableMap<String, Value> getAll();

    boolean atLeast(String field, long threshold);

    /** Sets {@code field}, or deletes it if {@code value} is absent. */
    void put(String field, Value value);

    void add(String field, long delta);

    void apply(String field, String operation, Value argument);

    /** Returns the child's request id. */
    long send(String service, String key, String handler, byte[] input, long delayMillis);

    /** Returns the effect id. */
    long emit(String type, byte[] payload, long delayMillis);

    /** Ends the step. It does nothing if the execution has been aborted. */
    void end(StepResult result);

    /** Returns the recorded ops that a step of a resumed call has yet to repeat, or null to check all values. */
    default @Nullable List<Op> findRemainingOps() {
        return null;
    }

    /** Returns the recorded write that the next write of {@code field} repeats, or null in a new step. */
    default Op.@Nullable Write findRecordedWrite(String field) {
        return null;
    }
}
