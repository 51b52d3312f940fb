/** The commands that run the demo and the benchmark. */
@NullMarked
package dev.untaint.commands;

import org.jspecify.annotations.NullMarked;
