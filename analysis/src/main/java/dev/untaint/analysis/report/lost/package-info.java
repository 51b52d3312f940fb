/** The requests whose callee may have failed because of a corrupted value, without leaving a record. */
@NullMarked
package dev.untaint.analysis.report.lost;

import org.jspecify.annotations.NullMarked;
