/** Finds requests in the history of a log group, and decides which of them a selection marks. */
@NullMarked
package dev.untaint.analysis.selection;

import org.jspecify.annotations.NullMarked;
