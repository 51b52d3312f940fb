/** Measures delays, and decides when the holder of a role yields it to an alternative that would do better. */
@NullMarked
package dev.untaint.protocol.health;

import org.jspecify.annotations.NullMarked;
