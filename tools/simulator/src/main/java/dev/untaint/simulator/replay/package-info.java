/** Connects a run to the serial oracle of replays. */
@NullMarked
package dev.untaint.simulator.replay;

import org.jspecify.annotations.NullMarked;
