/** Authenticates a call, and takes it to the coordinator or to the leaders of the log groups. */
@NullMarked
package dev.untaint.server.admin.routing;

import org.jspecify.annotations.NullMarked;
