package dev.untaint.runtime.handler;

import dev.untaint.model.record.Value;
import dev.untaint.model.step.CallOutput;
import dev.untaint.model.step.StepContext;
import dev.untaint.model.step.StepResult;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** A step that works directly on a map of fields, and completes {@code result} when it ends. */
record FakeStep(
        NavigableMap<String, Value> fields,
        List<CallOutput> getCallOutputs,
        boolean needsConfirmations,
        CompletableFuture<StepResult> result)
        implements StepContext {
    @Override
    public long getTimeMillis() {
        return 0;
    }

    @Override
    public Value get(String field) {
        return fields.getOrDefault(field, Value.ABSENT);
    }

    @Override
    public NavigableMap<String, Value> getAll() {
        return new TreeMap<>(fields);
    }

    @Override
    public boolean atLeast(String field, long threshold) {
        return get(field).isAtLeast(threshold);
    }

    @Override
    public void put(String field, Value value) {
        fields.put(field, value);
    }

    @Override
    public void add(String field, long delta) {
        put(field, Objects.requireNonNull(get(field).add(delta)));
    }

    @Override
    public void apply(String field, String operation, Value argument) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long send(String service, String key, String handler, byte[] input, long delayMillis) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long emit(String type, byte[] payload, long delayMillis) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void end(StepResult stepResult) {
        result.complete(stepResult);
    }
}
