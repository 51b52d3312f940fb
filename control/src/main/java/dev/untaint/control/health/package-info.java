/** Moves the leadership of a log away from a node that is slow or cut off. */
@NullMarked
package dev.untaint.control.health;

import org.jspecify.annotations.NullMarked;
