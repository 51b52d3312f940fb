/** The benchmark's figures, computed from samples and counters without I/O. */
@NullMarked
package dev.untaint.benchmarks.metrics;

import org.jspecify.annotations.NullMarked;
