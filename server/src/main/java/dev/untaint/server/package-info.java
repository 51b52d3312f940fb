/** A log node: its replicas of a log group and of the metadata group, and its admin API. */
@NullMarked
package dev.untaint.server;

import org.jspecify.annotations.NullMarked;
