/** The parameters of a benchmark run, and their YAML format. */
@NullMarked
package dev.untaint.benchmarks.profile;

import org.jspecify.annotations.NullMarked;
