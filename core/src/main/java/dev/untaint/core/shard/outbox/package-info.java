/** Delivers a shard's child requests, and executes its effects. */
@NullMarked
package dev.untaint.core.shard.outbox;

import org.jspecify.annotations.NullMarked;
