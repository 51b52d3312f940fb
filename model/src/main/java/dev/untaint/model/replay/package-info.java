/** The values of a corrected history, as the streams store them. */
@NullMarked
package dev.untaint.model.replay;

import org.jspecify.annotations.NullMarked;
