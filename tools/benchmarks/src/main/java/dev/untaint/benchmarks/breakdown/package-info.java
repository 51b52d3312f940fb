/** Where a repair's time goes: the leaders' timelines, samples of each machine, and the hardware's limits. */
@NullMarked
package dev.untaint.benchmarks.breakdown;

import org.jspecify.annotations.NullMarked;
