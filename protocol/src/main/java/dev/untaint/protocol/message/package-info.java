/** The messages between nodes. */
@NullMarked
package dev.untaint.protocol.message;

import org.jspecify.annotations.NullMarked;
