/** HTTP calls that nodes and clients make to a node which may be paused. */
@NullMarked
package dev.untaint.config.http;

import org.jspecify.annotations.NullMarked;
