package dev.untaint.benchmarks.breakdown;

/** An interval, in milliseconds since the repair was submitted. */
record Window(long startMillis, long endMillis) {
    long getMillis() {
        return endMillis - startMillis;
    }
}
