/** Values that identify a point in a history, even among copies of that history that have diverged. */
@NullMarked
package dev.untaint.model.lineage;

import org.jspecify.annotations.NullMarked;
