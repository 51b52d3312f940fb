/** The untaint command. */
@NullMarked
package dev.untaint.cli;

import org.jspecify.annotations.NullMarked;
