/** The calls that contain a principal, and that create, apply and resubmit a repair. */
@NullMarked
package dev.untaint.server.admin.repair;

import org.jspecify.annotations.NullMarked;
