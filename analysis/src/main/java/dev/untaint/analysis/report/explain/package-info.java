/** Why a repair concerns a request or a field. */
@NullMarked
package dev.untaint.analysis.report.explain;

import org.jspecify.annotations.NullMarked;
