/** The benchmark of Tamberlo in the ordinary style, which is verified from outside, without the history. */
@NullMarked
package dev.untaint.benchmarks.ordinary;

import org.jspecify.annotations.NullMarked;
