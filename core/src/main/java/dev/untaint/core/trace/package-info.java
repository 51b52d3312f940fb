/** The tracer, which computes one log group's part of a taint closure. */
@NullMarked
package dev.untaint.core.trace;

import org.jspecify.annotations.NullMarked;
