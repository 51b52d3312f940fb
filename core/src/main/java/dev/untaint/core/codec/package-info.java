/** The binary encoding of messages, records and checkpoints. */
@NullMarked
package dev.untaint.core.codec;

import org.jspecify.annotations.NullMarked;
