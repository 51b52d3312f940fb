package dev.untaint.benchmarks.workload;

import dev.untaint.api.CallResult;
import dev.untaint.api.HandlerFailedException;
import dev.untaint.api.HandlerRef;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs parallel calls one after another, for contexts that run handlers without a cluster. Not thread-safe. */
public final class SequentialCalls extends CallCollector {
    /** Runs one call to its end. */
    public interface Invoker {
        <O> O callHandler(HandlerRef<?, O> handler, String key, @Nullable Object input);
    }

    private final Invoker invoker;
    private final List<Runnable> pendingCalls = new ArrayList<>();

    public SequentialCalls(Invoker invoker) {
        this.invoker = invoker;
    }

    @Override
    public void join() {
        HandlerFailedException firstFailure = null;
        for (Runnable call : pendingCalls) {
            try {
                call.run();
            } catch (HandlerFailedException failure) {
                firstFailure = firstFailure == null ? failure : firstFailure;
            }
        }
        pendingCalls.clear();
        if (firstFailure != null) {
            throw firstFailure;
        }
    }

    @Override
    protected <O> CallResult<O> addCall(HandlerRef<?, O> handler, String key, @Nullable Object input) {
        List<O> outputs = new ArrayList<>(1);
        pendingCalls.add(() -> outputs.add(invoker.callHandler(handler, key, input)));
        return outputs::getFirst;
    }
}
