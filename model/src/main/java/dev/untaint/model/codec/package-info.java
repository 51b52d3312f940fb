/** The binary encoding of messages, records and checkpoints. */
@NullMarked
package dev.untaint.model.codec;

import org.jspecify.annotations.NullMarked;
