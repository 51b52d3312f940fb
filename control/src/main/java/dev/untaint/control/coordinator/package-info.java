/** The state machine of the metadata group, whose leader coordinates the repairs. */
@NullMarked
package dev.untaint.control.coordinator;

import org.jspecify.annotations.NullMarked;
