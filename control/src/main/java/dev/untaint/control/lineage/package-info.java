/** Stops a replicated log that lacks what another node has seen of it, until an operator accepts the loss. */
@NullMarked
package dev.untaint.control.lineage;

import org.jspecify.annotations.NullMarked;
