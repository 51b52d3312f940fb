/** The files of a backup. */
@NullMarked
package dev.untaint.backup.format;

import org.jspecify.annotations.NullMarked;
