/** The requests of a replay engine to the executors of services, and their responses. */
@NullMarked
package dev.untaint.protocol.task;

import org.jspecify.annotations.NullMarked;
