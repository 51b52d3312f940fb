/** The calls about the cluster as a whole: its status, layout, history and child requests. */
@NullMarked
package dev.untaint.server.admin.cluster;

import org.jspecify.annotations.NullMarked;
