/** The calls that find requests and steps. */
@NullMarked
package dev.untaint.server.admin.search;

import org.jspecify.annotations.NullMarked;
