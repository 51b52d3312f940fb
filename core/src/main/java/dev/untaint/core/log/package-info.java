/** The interface between a state machine and the log that replicates it. */
@NullMarked
package dev.untaint.core.log;

import org.jspecify.annotations.NullMarked;
