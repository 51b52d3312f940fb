package dev.untaint.oracle;

import java.util.Arrays;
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

    void sort(long[] numbers) {
        if (isEnabled) {
            Arrays.parallelSort(numbers);
        } else {
            Arrays.sort(numbers);
        }
    }
}
