/** The connections and the framing of the admin server, and its static files. */
@NullMarked
package dev.untaint.server.admin.http;

import org.jspecify.annotations.NullMarked;
