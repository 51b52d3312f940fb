/** Writes, verifies and restores backups. It runs outside the nodes, which therefore never wait for a store. */
@NullMarked
package dev.untaint.backup;

import org.jspecify.annotations.NullMarked;
