/** The state machine of a log group: streams, leases, trace runs, and its part in the commit of a repair. */
@NullMarked
package dev.untaint.control.group;

import org.jspecify.annotations.NullMarked;
