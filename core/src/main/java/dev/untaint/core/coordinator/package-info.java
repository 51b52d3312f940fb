/** The state machine of the metadata group, whose leader coordinates the repairs. */
@NullMarked
package dev.untaint.core.coordinator;

import org.jspecify.annotations.NullMarked;
