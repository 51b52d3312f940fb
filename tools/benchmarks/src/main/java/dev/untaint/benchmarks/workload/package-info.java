/** Tamberlo's traffic and attack. Each request is a pure function of the profile, the phase and an index. */
@NullMarked
package dev.untaint.benchmarks.workload;

import org.jspecify.annotations.NullMarked;
