/** The event loop of a node, and its connections to other nodes. */
@NullMarked
package dev.untaint.transport;

import org.jspecify.annotations.NullMarked;
