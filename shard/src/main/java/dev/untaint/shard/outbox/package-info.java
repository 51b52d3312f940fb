/** Delivers a shard's child requests, and executes its effects. */
@NullMarked
package dev.untaint.shard.outbox;

import org.jspecify.annotations.NullMarked;
