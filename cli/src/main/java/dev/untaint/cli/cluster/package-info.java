/** The commands that start, stop, secure and grow a cluster. */
@NullMarked
package dev.untaint.cli.cluster;

import org.jspecify.annotations.NullMarked;
