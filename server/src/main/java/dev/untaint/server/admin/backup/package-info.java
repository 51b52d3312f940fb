/** The calls through which `untaint backup` reads a cluster, and the release of a restored cluster's effects. */
@NullMarked
package dev.untaint.server.admin.backup;

import org.jspecify.annotations.NullMarked;
