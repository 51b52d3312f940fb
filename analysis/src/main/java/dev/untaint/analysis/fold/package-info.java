/** The fold: it computes the clean value of one field from its events, and reads no history. */
@NullMarked
package dev.untaint.analysis.fold;

import org.jspecify.annotations.NullMarked;
