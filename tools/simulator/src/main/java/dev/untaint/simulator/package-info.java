/** A deterministic simulation of the production state machines, in which a seed replays a run. */
@NullMarked
package dev.untaint.simulator;

import org.jspecify.annotations.NullMarked;
