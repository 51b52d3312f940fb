package dev.untaint.analysis.trace;

import dev.untaint.protocol.environment.Background;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Runs parallel tasks on the calling thread, or on the common pool. */
record TestBackground(int parallelism, boolean usesThreads) implements Background {
    static final TestBackground SEQUENTIAL = new TestBackground(1, false);

    @Override
    public <T> void submit(Supplier<T> task, Consumer<T> onSuccess, Consumer<RuntimeException> onFailure) {
        onSuccess.accept(task.get());
    }

    @Override
    public int getParallelism() {
        return parallelism;
    }

    @Override
    public void runParallel(int count, IntConsumer task) {
        IntStream indexes = IntStream.range(0, count);
        (usesThreads ? indexes.parallel() : indexes).forEach(task);
    }
}
