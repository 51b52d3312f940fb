/** The Tamberlo benchmark: a cluster, its history, live traffic, a repair and the verification of the result. */
@NullMarked
package dev.untaint.benchmarks;

import org.jspecify.annotations.NullMarked;
