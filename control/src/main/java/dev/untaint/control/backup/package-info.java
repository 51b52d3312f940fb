/** Finds a moment at which the committed entries of all logs are known, for a backup. */
@NullMarked
package dev.untaint.control.backup;

import org.jspecify.annotations.NullMarked;
