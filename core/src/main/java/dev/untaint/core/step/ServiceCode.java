package dev.untaint.core.step;

import dev.untaint.core.record.Value;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A service's own code, as the shard sees it. The shard calls on its owner thread, and no method may block. */
public interface ServiceCode extends Operations {
    /** The command handler that gets the result of an effect. */
    record ResultHandler(String service, String name) {}

    /** The payloads of an attempted effect's emits before and after a repair. Null stands for no emit. */
    record PayloadChange(long effectId, String type, byte @Nullable [] before, byte @Nullable [] after) {}

    /** Returns null if the service has no handler {@code name}. */
    @Nullable HandlerInfo findHandler(String name);

    /** Returns the names of the handlers that are {@link HandlerInfo#resubmittable}, for reports. */
    default List<String> listResubmittableHandlers() {
        return List.of();
    }

    /** Identifies the code, for the history. */
    default String getVersion() {
        return "";
    }

    /** Prepares one call of a known handler. No handler code runs before the first {@link Execution#resume}. */
    Execution createExecution(Invocation invocation);

    /** Runs a known handler for a replay, on the thread of a {@link #runBatch batch}, until it gets no further step. */
    default void runHandler(Invocation invocation, StepDriver driver) {
        driver.runExecution(createExecution(invocation));
    }

    /** Runs {@code batch} where it delays no live call, and then {@code onCompletion} on the owner thread. */
    default void runBatch(HandlerBatch batch, Runnable onCompletion) {
        batch.runSteps();
        onCompletion.run();
    }

    /** Also called from background threads. */
    default boolean hasRules() {
        return false;
    }

    /** Returns the names of the rules that {@code key} breaks with {@code fields}. Background threads call it. */
    default List<String> findBrokenRules(String key, SortedMap<String, Value> fields) {
        return List.of();
    }

    /** Returns false for a type that only another version of the service has. */
    default boolean hasEffectType(String type) {
        return true;
    }

    /** Starts one attempt. {@code onCompletion} gets whether it succeeded, once, later, on the owner thread. */
    void executeEffect(long effectId, String type, byte[] payload, Consumer<Boolean> onCompletion);

    /** Returns null if the effects of {@code type} have no result. Also called from background threads. */
    default @Nullable ResultHandler findResultHandler(String type) {
        return null;
    }

    /** Like {@link #executeEffect}, for a type with a result handler. The result is empty if the attempt failed. */
    default void executeEffectWithResult(
            long effectId, String type, byte[] payload, Consumer<Optional<byte[]>> onCompletion) {
        throw new UnsupportedOperationException("effect type " + type + " has no result handler");
    }

    /** Returns the effect types that have a reconciler. Also called from background threads. */
    default Set<String> getReconciledTypes() {
        return Set.of();
    }

    default boolean hasReconciler(String type) {
        return getReconciledTypes().contains(type);
    }

    /** Like {@link #createExecution}, for the one step of a reconciler that the service has. It must not read. */
    default Execution createReconciliation(Invocation invocation, PayloadChange change) {
        throw new UnsupportedOperationException("effect type " + change.type + " has no reconciler");
    }

    /** Returns the names of the fields that the service pins. */
    default List<String> getPinnedFields() {
        return List.of();
    }

    /** Also called from background threads. */
    boolean hasCompensator(String type);

    /** Like {@link #executeEffect}, for the compensator. */
    void compensateEffect(long effectId, String type, byte[] payload, Consumer<Boolean> onCompletion);
}
