/** Reads the events of a field from the history. */
@NullMarked
package dev.untaint.analysis.trace.read;

import org.jspecify.annotations.NullMarked;
