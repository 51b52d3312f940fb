/** The tracer, which computes one log group's part of a taint closure. */
@NullMarked
package dev.untaint.analysis.trace;

import org.jspecify.annotations.NullMarked;
