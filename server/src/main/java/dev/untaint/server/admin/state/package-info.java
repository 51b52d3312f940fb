/** The calls that scan, import and follow the state of a service. */
@NullMarked
package dev.untaint.server.admin.state;

import org.jspecify.annotations.NullMarked;
