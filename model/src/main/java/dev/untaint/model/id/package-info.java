/** The ids of nodes and requests, and the timestamps of steps. */
@NullMarked
package dev.untaint.model.id;

import org.jspecify.annotations.NullMarked;
