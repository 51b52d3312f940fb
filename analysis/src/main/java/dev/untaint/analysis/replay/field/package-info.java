/** The values of fields in the corrected history, as an overlay on the recorded ones. */
@NullMarked
package dev.untaint.analysis.replay.field;

import org.jspecify.annotations.NullMarked;
