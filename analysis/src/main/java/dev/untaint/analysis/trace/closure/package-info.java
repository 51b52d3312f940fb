/** The job, the members and the limits of a closure, which all phases of a tracer share. */
@NullMarked
package dev.untaint.analysis.trace.closure;

import org.jspecify.annotations.NullMarked;
