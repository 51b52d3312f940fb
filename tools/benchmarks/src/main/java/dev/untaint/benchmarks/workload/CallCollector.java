package dev.untaint.benchmarks.workload;

import dev.untaint.api.CallResult;
import dev.untaint.api.CommandRef;
import dev.untaint.api.HandlerRef;
import dev.untaint.api.ParallelCalls;
import dev.untaint.api.QueryRef;
import org.jspecify.annotations.Nullable;

/** The parallel calls of a {@link TamberloContext}, which treats queries and commands alike. */
public abstract class CallCollector implements ParallelCalls {
    /** Adds a call that {@link #join} runs. */
    protected abstract <O> CallResult<O> addCall(HandlerRef<?, O> target, String key, @Nullable Object input);

    @Override
    public final <I, O> CallResult<O> add(CommandRef<I, O> target, String key, I input) {
        return addCall(target, key, input);
    }

    @Override
    public final <I, O> CallResult<O> add(QueryRef<I, O> target, String key, I input) {
        return addCall(target, key, input);
    }

    @Override
    public final <O> CallResult<O> add(QueryRef<Void, O> target, String key) {
        return addCall(target, key, null);
    }
}
