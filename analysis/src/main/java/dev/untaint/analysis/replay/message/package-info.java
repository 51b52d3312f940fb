/** The messages among the key partitions of all groups' replay engines. */
@NullMarked
package dev.untaint.analysis.replay.message;

import org.jspecify.annotations.NullMarked;
