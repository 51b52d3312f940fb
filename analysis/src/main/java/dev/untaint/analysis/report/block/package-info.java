/** The rows of a report, and the blocks in which the log groups send their parts. */
@NullMarked
package dev.untaint.analysis.report.block;

import org.jspecify.annotations.NullMarked;
