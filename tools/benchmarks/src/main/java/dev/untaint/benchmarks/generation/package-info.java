/**
 * Generates the history of a profile without a cluster. Tamberlo's handlers run in parallel, with the result of a
 * serial execution, so every machine computes the same records and keeps those of its own nodes.
 */
@NullMarked
package dev.untaint.benchmarks.generation;

import org.jspecify.annotations.NullMarked;
