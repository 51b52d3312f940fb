/** How the admin API reads and writes: JSON, CSV, query parameters, paged lists and errors. */
@NullMarked
package dev.untaint.server.admin.format;

import org.jspecify.annotations.NullMarked;
