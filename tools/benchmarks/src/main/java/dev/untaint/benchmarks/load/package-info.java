/** The HTTP load generator and the record of what it sent and got back. */
@NullMarked
package dev.untaint.benchmarks.load;

import org.jspecify.annotations.NullMarked;
