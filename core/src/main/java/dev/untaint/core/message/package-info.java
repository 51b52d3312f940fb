/** The messages between nodes. */
@NullMarked
package dev.untaint.core.message;

import org.jspecify.annotations.NullMarked;
