/** The tainted fields: schedules their folds, and keeps their compensations. */
@NullMarked
package dev.untaint.analysis.trace.field;

import org.jspecify.annotations.NullMarked;
