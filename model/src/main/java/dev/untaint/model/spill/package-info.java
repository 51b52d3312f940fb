/** Memory budgets, and the files that take what exceeds them. */
@NullMarked
package dev.untaint.model.spill;

import org.jspecify.annotations.NullMarked;
