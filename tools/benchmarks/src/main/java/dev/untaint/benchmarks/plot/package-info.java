/** Draws the plots of the documentation from benchmark results. */
@NullMarked
package dev.untaint.benchmarks.plot;

import org.jspecify.annotations.NullMarked;
