/** Decides what each call does in the corrected history, and tells its caller, its callees and its children. */
@NullMarked
package dev.untaint.analysis.replay.call;

import org.jspecify.annotations.NullMarked;
