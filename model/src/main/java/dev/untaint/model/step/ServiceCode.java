package dev.untaint.model.step;

import dev.untaint.model.record.ByteSlice;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Value;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A service's own code, as the shard sees it. The shard calls on its owner thread, and no method may block. */
public interface ServiceCode extends Operations, HandlerCode {
    /** Returns the handlers of earlier deployments that a replay may run, from the oldest. Any thread may call it. */
    default List<HandlerCode> listEarlierVersions() {
        return List.of();
    }

    /** Returns the names of the handlers that are {@link HandlerInfo#resubmittable}, for reports. */
    default List<String> listResubmittableHandlers() {
        return List.of();
    }

    /** Equal digests imply that the processes give the same results in a replay. */
    default CodeDigests getDigests() {
        long versions = ByteSlice.computeHash(0, getVersion());
        for (HandlerCode earlier : listEarlierVersions()) {
            versions = ByteSlice.computeHash(versions, earlier.getVersion());
        }
        return new CodeDigests(
                Digests.digestNames(0, listResubmittableHandlers()),
                versions,
                getReconciledTypes().stream().sorted().toList(),
                listCompensatedTypes());
    }

    /** Returns the seed of a new call. A call that uses it records it. The default is reproducible, for simulations. */
    default long createRandomSeed(long requestId, String callPath) {
        return Digests.deriveSeed(requestId, callPath);
    }

    /** Prepares one call of a known handler. No handler code runs before the first {@link Execution#resume}. */
    Execution createExecution(Invocation invocation);

    @Override
    default void runHandler(Invocation invocation, StepDriver driver) {
        driver.runExecution(createExecution(invocation));
    }

    /** Runs {@code batch} where it delays no live call, and then {@code onCompletion} on the owner thread. */
    default void runBatch(HandlerBatch batch, Runnable onCompletion) {
        batch.runSteps();
        onCompletion.run();
    }

    /**
     * Applies an operation in a repair. Its step was acknowledged, so no check of the result may refuse it. It throws
     * {@link LaterVersionException} if the repair must wait for a deployment.
     *
     * @param usesStoredOrder the order of sets and maps that the operation first had
     */
    default Value reapplyOperation(String name, Value current, Value argument, boolean usesStoredOrder) {
        return applyOperation(name, current, argument);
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

    /** Like {@link #executeEffect}, for code that passes the effect's cause on. Any thread may get {@code cause}. */
    default void executeEffect(Op.Emit emit, Supplier<Cause> cause, Consumer<Boolean> onCompletion) {
        executeEffect(emit.effectId(), emit.type(), emit.payload(), onCompletion);
    }

    boolean hasCompensator(String type);

    /** Returns the effect types that have a compensator, sorted. */
    default List<String> listCompensatedTypes() {
        return List.of();
    }

    /** Returns the names of the fields that the service pins. */
    default List<String> getPinnedFields() {
        return List.of();
    }

    /** Returns the effect types that have a reconciler. Also called from background threads. */
    default Set<String> getReconciledTypes() {
        return Set.of();
    }

    default boolean hasReconciler(String type) {
        return getReconciledTypes().contains(type);
    }

    /** The payloads of an attempted effect's emits before and after a repair. Null stands for no emit. */
    record PayloadChange(long effectId, String type, byte @Nullable [] before, byte @Nullable [] after) {}

    /** Like {@link #createExecution}, for the one step of a reconciler that the service has. It must not read. */
    default Execution createReconciliation(Invocation invocation, PayloadChange change) {
        throw new UnsupportedOperationException("effect type " + change.type + " has no reconciler");
    }

    /** Like {@link #executeEffect}, for the compensator. */
    void compensateEffect(long effectId, String type, byte[] payload, Consumer<Boolean> onCompletion);
}
