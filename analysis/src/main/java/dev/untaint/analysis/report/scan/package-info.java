/** What one log group's part of a report reads, and the threads and the memory that it may use. */
@NullMarked
package dev.untaint.analysis.report.scan;

import org.jspecify.annotations.NullMarked;
