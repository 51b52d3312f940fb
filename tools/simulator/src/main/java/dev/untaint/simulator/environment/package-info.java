/** Simulated time, processes, network, replicated log and stores. */
@NullMarked
package dev.untaint.simulator.environment;

import org.jspecify.annotations.NullMarked;
