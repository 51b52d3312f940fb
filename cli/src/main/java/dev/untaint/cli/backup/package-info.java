/** The command `untaint backup`. */
@NullMarked
package dev.untaint.cli.backup;

import org.jspecify.annotations.NullMarked;
