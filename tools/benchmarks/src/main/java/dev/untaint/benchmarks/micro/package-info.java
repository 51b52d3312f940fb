/** Benchmarks of single components, without a cluster. */
@NullMarked
package dev.untaint.benchmarks.micro;

import org.jspecify.annotations.NullMarked;
