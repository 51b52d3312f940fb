/** Tamberlo, a resale marketplace: the application of the demo and the benchmark. */
@NullMarked
package dev.untaint.examples.tamberlo;

import org.jspecify.annotations.NullMarked;
