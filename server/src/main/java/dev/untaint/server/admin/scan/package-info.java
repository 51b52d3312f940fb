/** Runs this log group's part of a report, with its threads and its messages to shards. */
@NullMarked
package dev.untaint.server.admin.scan;

import org.jspecify.annotations.NullMarked;
