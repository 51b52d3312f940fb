/** What a state machine needs from its process: topology, clock, network and background threads. */
@NullMarked
package dev.untaint.core.cluster;

import org.jspecify.annotations.NullMarked;
