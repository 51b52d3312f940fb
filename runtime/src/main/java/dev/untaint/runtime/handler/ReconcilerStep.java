package dev.untaint.runtime.handler;

import dev.untaint.api.CommandContext;
import dev.untaint.api.CommandRef;
import dev.untaint.api.EffectDefinition;
import dev.untaint.api.Field;
import dev.untaint.api.HandlerDefinition;
import dev.untaint.api.Operation;
import dev.untaint.api.ReconcilerContext;
import dev.untaint.api.Service;
import dev.untaint.json.JsonCodec;
import dev.untaint.model.step.ServiceCode.PayloadChange;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The context of a reconciler: that of a command, without the methods that read, emit or end the step. */
final class ReconcilerStep implements ReconcilerContext {
    private final CommandContext context;
    private final String effectId;

    private ReconcilerStep(CommandContext context, String effectId) {
        this.context = context;
        this.effectId = effectId;
    }

    /** Returns a handler named {@code name} that runs the reconciler. Its input is the effect's id. */
    static HandlerDefinition<String, Void> createDefinition(Service service, String name, PayloadChange change) {
        EffectDefinition<?> definition =
                Objects.requireNonNull(service.effects().get(change.type()));
        return new HandlerDefinition.Command<>(
                CommandRef.of(service.name(), name, String.class),
                (context, effectId) -> {
                    new ReconcilerStep(context, effectId).runReconciler(definition, change);
                    return null;
                },
                Set.of());
    }

    @Override
    public String key() {
        return context.key();
    }

    @Override
    public String effectId() {
        return effectId;
    }

    @Override
    public <T> void set(Field<T> field, T value) {
        context.set(field, value);
    }

    @Override
    public void delete(Field<?> field) {
        context.delete(field);
    }

    @Override
    public void add(Field<Long> field, long delta) {
        context.add(field, delta);
    }

    @Override
    public <T, A> void apply(Field<T> field, Operation<T, A> operation, A argument) {
        context.apply(field, operation, argument);
    }

    @Override
    public <I> String send(CommandRef<I, ?> handler, String key, I input, Duration delay) {
        return context.send(handler, key, input, delay);
    }

    private <P> void runReconciler(EffectDefinition<P> definition, PayloadChange change) {
        Class<P> type = definition.type().payloadType();
        Objects.requireNonNull(definition.reconciler())
                .reconcile(this, decodePayload(change.before(), type), decodePayload(change.after(), type));
    }

    private static <P> @Nullable P decodePayload(byte @Nullable [] payload, Class<P> type) {
        return payload == null ? null : JsonCodec.decode(payload, type);
    }
}
