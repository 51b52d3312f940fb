/** The queries that were served a corrupted value. */
@NullMarked
package dev.untaint.core.report.exposed;

import org.jspecify.annotations.NullMarked;
