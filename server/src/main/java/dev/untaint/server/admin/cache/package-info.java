/** The reports that the coordinator keeps, for their summaries and pages. */
@NullMarked
package dev.untaint.server.admin.cache;

import org.jspecify.annotations.NullMarked;
