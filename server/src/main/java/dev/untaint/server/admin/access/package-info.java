/** The calls for tokens and for the audit log. */
@NullMarked
package dev.untaint.server.admin.access;

import org.jspecify.annotations.NullMarked;
