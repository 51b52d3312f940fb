/** The commands that run the demo and the benchmark. */
@NullMarked
package dev.untaint.cli.benchmark;

import org.jspecify.annotations.NullMarked;
