/** The options that select requests, and the parsers of their times and id files. */
@NullMarked
package dev.untaint.cli.selector;

import org.jspecify.annotations.NullMarked;
