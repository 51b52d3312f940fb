/** One invariant per promise, checked against the record of a finished run. */
@NullMarked
package dev.untaint.simulator.invariant;

import org.jspecify.annotations.NullMarked;
