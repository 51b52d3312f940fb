/** The services, shards and log groups of a cluster, and the changes to them. */
@NullMarked
package dev.untaint.model.topology;

import org.jspecify.annotations.NullMarked;
