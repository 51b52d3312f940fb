/** Parses what people type and upload: times, and files of ids. No client has a parser of its own. */
@NullMarked
package dev.untaint.server.admin.input;

import org.jspecify.annotations.NullMarked;
