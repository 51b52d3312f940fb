/** The production state machines, wired to the simulated environment. */
@NullMarked
package dev.untaint.simulator.cluster;

import org.jspecify.annotations.NullMarked;
