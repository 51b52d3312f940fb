package dev.untaint.runtime.handler;

import dev.untaint.api.EffectDefinition;
import dev.untaint.api.Service;
import dev.untaint.json.JsonCodec;
import dev.untaint.model.id.Ids;
import dev.untaint.transport.NodeEventLoop;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs each attempt of an effect or a compensator on a virtual thread, where it may block. The shard bounds how many
 * run, and retries. Confined to the event loop.
 */
final class EffectRunner {
    /** An attempt is interrupted after this long. It counts as running until it has returned. */
    static final long ATTEMPT_TIMEOUT_MILLIS = 60_000;

    private final Service service;
    private final NodeEventLoop loop;
    private final HandlerScheduler scheduler;
    private final long timeoutMillis;
    private final FailureLog failures = new FailureLog();

    EffectRunner(Service service, NodeEventLoop loop, HandlerScheduler scheduler, long timeoutMillis) {
        this.service = service;
        this.loop = loop;
        this.scheduler = scheduler;
        this.timeoutMillis = timeoutMillis;
    }

    void execute(long effectId, String type, byte[] payload, Supplier<String> cause, Consumer<Boolean> onCompletion) {
        startAttempt(effectId, type, onCompletion, (definition, id) -> execute(definition, id, payload, cause));
    }

    void compensate(long effectId, String type, byte[] payload, Consumer<Boolean> onCompletion) {
        startAttempt(effectId, type, onCompletion, (definition, id) -> compensate(definition, id, payload));
    }

    private void startAttempt(long effectId, String type, Consumer<Boolean> onCompletion, EffectAction action) {
        CompletableFuture<Boolean> outcome = new CompletableFuture<>();
        Thread thread = scheduler.createEffectThread(
                () -> outcome.complete(runAttempt(Ids.formatEffectId(effectId), type, action)));
        scheduler.addEffectCarriers(1);
        thread.start();
        Future<?> timeout = loop.schedule(timeoutMillis, thread::interrupt);
        var _ = outcome.whenComplete((_, _) -> scheduler.addEffectCarriers(-1))
                .thenAccept(succeeded -> loop.execute(() -> {
                    timeout.cancel(false);
                    onCompletion.accept(succeeded);
                }));
    }

    private boolean runAttempt(String effectId, String type, EffectAction action) {
        try {
            action.run(
                    Objects.requireNonNull(service.effects().get(type), "the service has no such effect type"),
                    effectId);
            return true;
        } catch (Exception | Error e) {
            failures.record("An attempt for effect " + effectId + " of type '" + type + "' failed", e);
            return false;
        }
    }

    /** The payload is null only if the service emitted null. */
    @SuppressWarnings("NullAway")
    private static <P> P decodePayload(EffectDefinition<P> definition, byte[] payload) {
        return JsonCodec.decode(payload, definition.type().payloadType());
    }

    private static <P> void execute(
            EffectDefinition<P> definition, String effectId, byte[] payload, Supplier<String> cause) throws Exception {
        definition.handler().execute(effectId, decodePayload(definition, payload), cause);
    }

    private static <P> void compensate(EffectDefinition<P> definition, String effectId, byte[] payload)
            throws Exception {
        Objects.requireNonNull(definition.compensator(), "the effect type has no compensator")
                .compensate(effectId, decodePayload(definition, payload));
    }

    private interface EffectAction {
        void run(EffectDefinition<?> definition, String effectId) throws Exception;
    }
}
