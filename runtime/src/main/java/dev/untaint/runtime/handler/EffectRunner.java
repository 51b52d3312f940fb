package dev.untaint.runtime.handler;

import dev.untaint.api.CommandRef;
import dev.untaint.api.EffectDefinition;
import dev.untaint.api.Service;
import dev.untaint.core.record.Ids;
import dev.untaint.runtime.json.JsonCodec;
import dev.untaint.runtime.json.StoredJson;
import dev.untaint.transport.NodeEventLoop;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/**
 * Runs each attempt of an effect or a compensator on a virtual thread of the JDK's scheduler, where it may block. The
 * shard bounds how many run, and retries. Confined to the event loop.
 */
final class EffectRunner {
    /** An attempt is interrupted after this long. It counts as running until it has returned. */
    private static final long ATTEMPT_TIMEOUT_MILLIS = 60_000;

    private static final byte[] NO_RESULT = new byte[0];

    private final Service service;
    private final NodeEventLoop loop;
    private final FailureLog failures = new FailureLog();

    EffectRunner(Service service, NodeEventLoop loop) {
        this.service = service;
        this.loop = loop;
    }

    /** {@code onCompletion} gets the result, which has no bytes if the type has none, or nothing after a failure. */
    void execute(long effectId, String type, byte[] payload, Consumer<Optional<byte[]>> onCompletion) {
        startAttempt(effectId, type, onCompletion, (definition, id) -> execute(definition, id, payload));
    }

    void compensate(long effectId, String type, byte[] payload, Consumer<Boolean> onCompletion) {
        startAttempt(
                effectId,
                type,
                result -> onCompletion.accept(result.isPresent()),
                (definition, id) -> compensate(definition, id, payload));
    }

    private void startAttempt(
            long effectId, String type, Consumer<Optional<byte[]>> onCompletion, EffectAction action) {
        CompletableFuture<Optional<byte[]>> outcome = new CompletableFuture<>();
        Thread thread = Thread.startVirtualThread(
                () -> outcome.complete(runAttempt(Ids.formatEffectId(effectId), type, action)));
        Future<?> timeout = loop.schedule(ATTEMPT_TIMEOUT_MILLIS, thread::interrupt);
        var _ = outcome.thenAccept(result -> loop.execute(() -> {
            timeout.cancel(false);
            onCompletion.accept(result);
        }));
    }

    private Optional<byte[]> runAttempt(String effectId, String type, EffectAction action) {
        try {
            return Optional.of(action.run(
                    Objects.requireNonNull(service.effects().get(type), "the service has no such effect type"),
                    effectId));
        } catch (Exception | Error e) {
            failures.record("An attempt for effect " + effectId + " of type '" + type + "' failed", e);
            return Optional.empty();
        }
    }

    /** The payload is null only if the service emitted null. */
    @SuppressWarnings("NullAway")
    private static <P> P decodePayload(EffectDefinition<P> definition, byte[] payload) {
        return JsonCodec.decode(payload, definition.type().payloadType());
    }

    private static <P> byte[] execute(EffectDefinition<P> definition, String effectId, byte[] payload)
            throws Exception {
        Object result = definition.handler().execute(effectId, decodePayload(definition, payload));
        CommandRef<?, ?> handler = definition.resultHandler();
        if (handler == null) {
            return NO_RESULT;
        } else if (result == null && handler.inputType() != Void.class) {
            throw new IllegalStateException("the result for handler '" + handler.name() + "' must not be null");
        }
        return StoredJson.encodeVerified(result, handler.inputType());
    }

    private static <P> byte[] compensate(EffectDefinition<P> definition, String effectId, byte[] payload)
            throws Exception {
        Objects.requireNonNull(definition.compensator(), "the effect type has no compensator")
                .compensate(effectId, decodePayload(definition, payload));
        return NO_RESULT;
    }

    private interface EffectAction {
        byte[] run(EffectDefinition<?> definition, String effectId) throws Exception;
    }
}
