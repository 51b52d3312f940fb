package dev.untaint.oracle;

import java.util.List;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Whether loops use the common fork-join pool. Small histories stay on the calling thread. */
record Parallelism(boolean isEnabled) {
    private static final long MIN_STEP_COUNT = 50_000;

    static Parallelism forStepCount(long stepCount) {
        return new Parallelism(stepCount >= MIN_STEP_COUNT);
    }

    IntStream streamIndexes(int count) {
        IntStream indexes = IntStream.range(0, count);
        return isEnabled ? indexes.parallel() : indexes;
    }

    /** Maps few elements of unequal cost. Each is a task of its own, where a stream would group them. */
    <T, R> List<R> mapElements(List<T> elements, Function<T, R> mapper) {
        if (!isEnabled) {
            return elements.stream().map(mapper).toList();
        }
        List<ForkJoinTask<R>> tasks = elements.stream()
                .map(element -> ForkJoinTask.adapt(() -> mapper.apply(element)).fork())
                .toList();
        return tasks.stream().map(ForkJoinTask::join).toList();
    }
}
