/** Connects the state machines of core to the replicated log and to checkpoint files. */
@NullMarked
package dev.untaint.server.replica;

import org.jspecify.annotations.NullMarked;
