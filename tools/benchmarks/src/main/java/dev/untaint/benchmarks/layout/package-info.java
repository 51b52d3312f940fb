/** The zones, hosts, log groups and standbys of the benchmark's shards. */
@NullMarked
package dev.untaint.benchmarks.layout;

import org.jspecify.annotations.NullMarked;
