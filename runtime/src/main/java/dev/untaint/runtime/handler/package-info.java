/** Runs a service's code for its shard: handlers on virtual threads, operations, rules and effects. */
@NullMarked
package dev.untaint.runtime.handler;

import org.jspecify.annotations.NullMarked;
