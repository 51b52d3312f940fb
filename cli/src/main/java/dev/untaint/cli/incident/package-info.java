/** The commands of an incident responder, which call the admin API. */
@NullMarked
package dev.untaint.cli.incident;

import org.jspecify.annotations.NullMarked;
