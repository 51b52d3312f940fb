/** Decides what each call does in the corrected history, and tells its caller, its callees and its children. */
@NullMarked
package dev.untaint.core.replay.call;

import org.jspecify.annotations.NullMarked;
