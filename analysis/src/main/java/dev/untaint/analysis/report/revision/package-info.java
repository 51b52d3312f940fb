/** Reads the final result of a run of the replay engine, which the history holds as upserts. */
@NullMarked
package dev.untaint.analysis.report.revision;

import org.jspecify.annotations.NullMarked;
