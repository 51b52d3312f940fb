/** The reports of a plan or a repair. Each log group produces its part as blocks, which one node combines. */
@NullMarked
package dev.untaint.analysis.report;

import org.jspecify.annotations.NullMarked;
