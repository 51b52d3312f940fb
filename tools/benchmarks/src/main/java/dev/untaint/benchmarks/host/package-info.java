/** What a benchmark needs from the kernel of a machine: its page cache and its I/O counters. Linux only. */
@NullMarked
package dev.untaint.benchmarks.host;

import org.jspecify.annotations.NullMarked;
