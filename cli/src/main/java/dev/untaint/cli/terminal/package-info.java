/** Tables and escaped text for a terminal. */
@NullMarked
package dev.untaint.cli.terminal;

import org.jspecify.annotations.NullMarked;
