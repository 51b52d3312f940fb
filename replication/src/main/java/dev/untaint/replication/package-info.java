/** The replicated log on Apache Ratis, with checkpoints and a rejoin protocol that tolerates a lost disk. */
@NullMarked
package dev.untaint.replication;

import org.jspecify.annotations.NullMarked;
