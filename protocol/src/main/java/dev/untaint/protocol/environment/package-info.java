/** What a state machine needs from its process: clock, network, background threads and replicated log. */
@NullMarked
package dev.untaint.protocol.environment;

import org.jspecify.annotations.NullMarked;
