/** The history of a log group: its records and their indexes. */
@NullMarked
package dev.untaint.analysis.history;

import org.jspecify.annotations.NullMarked;
