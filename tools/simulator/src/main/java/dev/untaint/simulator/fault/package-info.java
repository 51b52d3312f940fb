/** Random fault injection. */
@NullMarked
package dev.untaint.simulator.fault;

import org.jspecify.annotations.NullMarked;
