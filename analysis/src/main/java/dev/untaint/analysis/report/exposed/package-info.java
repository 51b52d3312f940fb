/** The queries that were served a corrupted value. */
@NullMarked
package dev.untaint.analysis.report.exposed;

import org.jspecify.annotations.NullMarked;
