/** Decides, from the history, which undone requests may run again, and which of their writes and effects. */
@NullMarked
package dev.untaint.core.resubmission;

import org.jspecify.annotations.NullMarked;
