/** Reads the final result of a run of the replay engine, which the history holds as upserts. */
@NullMarked
package dev.untaint.core.report.revision;

import org.jspecify.annotations.NullMarked;
