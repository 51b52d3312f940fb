/** The fields that a repair changes, the members' effects, and the rules that the result breaks. */
@NullMarked
package dev.untaint.analysis.report.change;

import org.jspecify.annotations.NullMarked;
