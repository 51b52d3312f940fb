/** The Prometheus page of a node. */
@NullMarked
package dev.untaint.metrics;

import org.jspecify.annotations.NullMarked;
