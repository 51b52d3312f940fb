/** The values of a corrected history, as the streams store them. */
@NullMarked
package dev.untaint.core.replay.model;

import org.jspecify.annotations.NullMarked;
