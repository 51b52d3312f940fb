/** Pairs the emits of a corrected history with the effects that a shard's store knows. Nothing here changes state. */
@NullMarked
package dev.untaint.shard.effect;

import org.jspecify.annotations.NullMarked;
