/** The options that name the cluster which a command calls. */
@NullMarked
package dev.untaint.cli.connection;

import org.jspecify.annotations.NullMarked;
