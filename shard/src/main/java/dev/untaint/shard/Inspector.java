package dev.untaint.shard;

import dev.untaint.model.id.NodeIds;
import dev.untaint.model.id.Stamp;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.step.StepException;
import dev.untaint.model.store.PairingLayout;
import dev.untaint.protocol.message.InspectionMessage.CleanValue;
import dev.untaint.protocol.message.InspectionMessage.Counters;
import dev.untaint.protocol.message.InspectionMessage.EffectPreview;
import dev.untaint.protocol.message.InspectionMessage.EffectState;
import dev.untaint.protocol.message.InspectionMessage.Inspect;
import dev.untaint.protocol.message.InspectionMessage.Inspected;
import dev.untaint.protocol.message.InspectionMessage.KeyPreview;
import dev.untaint.protocol.message.InspectionMessage.KeyResult;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.shard.key.KeyState;
import dev.untaint.shard.repair.CleanValues;
import dev.untaint.shard.stream.Counter;
import dev.untaint.shard.stream.ShardContext;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Answers the log nodes' questions that need the service's code or the shard's state. It changes nothing and takes no
 * key lock: keys are read from the store in the background, so they may lag the newest writes. A shard that is not
 * serving, or has too many questions in progress, stays silent.
 */
final class Inspector {
    private static final int MAX_ACTIVE_INSPECTIONS = 64;
    private static final long FLUSH_POLL_MILLIS = 20;
    private static final long FLUSH_TIMEOUT_MILLIS = 1_000;
    private static final long STORE_TIMEOUT_MILLIS = 5_000;

    private final Session session;
    private final ShardContext context;
    private final Set<Stamp> evaluationIds = new HashSet<>();
    private int activeCount;

    /** The end of the stream at the last flush. No key is evaluated on a store that lacks it. */
    private long flushPosition;

    Inspector(Session session, ShardContext context) {
        this.session = session;
        this.context = context;
    }

    void onInspect(int senderNodeId, Inspect query) {
        long now = context.getMonotonicMillis();
        if (!NodeIds.isLogNode(senderNodeId) || !session.isServing(now) || activeCount >= MAX_ACTIVE_INSPECTIONS) {
            return;
        }
        activeCount++;
        long recordedBeforeMillis = session.calls.admission.getOldestStepMillis(now);
        Runnable response =
                () -> evaluateKeys(query, keys -> sendResponse(senderNodeId, query, recordedBeforeMillis, keys));
        if (query.flush()) {
            session.calls.queryBuffer.flush();
            flushPosition = session.stream.getLastPosition();
        }
        if (query.flush() || !query.keys().isEmpty()) {
            awaitFlush(
                    flushPosition,
                    now + (query.flush() ? FLUSH_TIMEOUT_MILLIS : STORE_TIMEOUT_MILLIS),
                    query.keys().isEmpty(),
                    response);
        } else {
            response.run();
        }
    }

    /** Operations are pure, so the shard need not be serving. A repetition of a request in progress is ignored. */
    void onEvaluate(StreamMessage.Evaluate request) {
        if (evaluationIds.size() < MAX_ACTIVE_INSPECTIONS && evaluationIds.add(request.id())) {
            session.submit(
                    () -> CleanValues.evaluateAll(context.code, request.evaluations()),
                    results -> {
                        evaluationIds.remove(request.id());
                        context.group.send(new StreamMessage.Evaluated(request.id(), results));
                    },
                    error -> {
                        throw error;
                    });
        }
    }

    private void awaitFlush(long position, long deadlineMillis, boolean respondsAtDeadline, Runnable action) {
        boolean expired = context.getMonotonicMillis() >= deadlineMillis;
        if (session.isStored(position) || (expired && respondsAtDeadline)) {
            session.stream.runWhenDurable(position, action);
        } else if (expired) {
            activeCount--;
        } else {
            session.schedule(FLUSH_POLL_MILLIS, () -> awaitFlush(position, deadlineMillis, respondsAtDeadline, action));
        }
    }

    private void evaluateKeys(Inspect query, Consumer<List<KeyResult>> onResults) {
        if (query.keys().isEmpty()) {
            onResults.accept(List.of());
            return;
        }
        session.submit(() -> query.keys().stream().map(this::evaluateKey).toList(), onResults, error -> {
            activeCount--;
            session.onStoreError(error);
        });
    }

    private KeyResult evaluateKey(KeyPreview preview) {
        List<CleanValue> values = new ArrayList<>();
        List<String> violations = new ArrayList<>();
        for (FeedItem.Compensation compensation : preview.compensations()) {
            try {
                values.add(new CleanValue(
                        CleanValues.evaluate(context.code, compensation).base()));
            } catch (CleanValues.EvaluationException error) {
                values.add(new CleanValue(null));
                violations.add(String.valueOf(error.getMessage()));
            }
        }
        if (violations.isEmpty() && context.code.hasRules()) {
            violations.addAll(checkRules(preview, values));
        }
        return new KeyResult(values, violations);
    }

    private List<String> checkRules(KeyPreview preview, List<CleanValue> values) {
        NavigableMap<String, Value> fields;
        try {
            fields = new KeyState(preview.key(), context.store).getAll(context.options.limits());
        } catch (StepException error) {
            return List.of("the rules were not evaluated: " + error.getMessage());
        }
        for (int index = 0; index < values.size(); index++) {
            fields.put(
                    preview.compensations().get(index).field(),
                    Objects.requireNonNull(values.get(index).value()));
        }
        fields.values().removeIf(value -> value instanceof Value.Absent);
        return context.code.findBrokenRules(preview.key(), fields);
    }

    private void sendResponse(int receiverNodeId, Inspect query, long recordedBeforeMillis, List<KeyResult> keys) {
        activeCount--;
        Map<Counter, Long> counts = context.getCounts();
        Counters counters = new Counters(
                context.getMonotonicMillis(),
                counts.getOrDefault(Counter.REQUESTS_ADMITTED, 0L),
                counts.getOrDefault(Counter.CALLS, 0L));
        List<EffectState> effects =
                query.effects().stream().map(this::getEffectState).toList();
        context.environment
                .network()
                .send(
                        receiverNodeId,
                        new Inspected(
                                query.inspectionId(),
                                recordedBeforeMillis,
                                context.code.hasRules(),
                                counters,
                                keys,
                                effects,
                                query.flush() ? context.code.listResubmittableHandlers() : List.of(),
                                effects.isEmpty() ? List.of() : List.copyOf(context.code.getReconciledTypes())));
    }

    private boolean isListedEmit(long effectId) {
        try {
            PairingLayout.StatusMarker marker = PairingLayout.readMarker(context.store, effectId);
            return marker != null && marker.status() == EffectStatus.HELD;
        } catch (RuntimeException error) {
            session.onStoreError(error);
            return false;
        }
    }

    private EffectState getEffectState(EffectPreview effect) {
        return switch (session.effects.getState(effect.effectId())) {
            case NOT_ATTEMPTED -> EffectState.PENDING;
            case ATTEMPTING, ATTEMPTED -> EffectState.UNKNOWN;
            case EXECUTED -> {
                if (isListedEmit(effect.effectId())) {
                    yield EffectState.PENDING;
                }
                yield context.code.hasCompensator(effect.type()) ? EffectState.COMPENSABLE : EffectState.IRREVERSIBLE;
            }
        };
    }
}
