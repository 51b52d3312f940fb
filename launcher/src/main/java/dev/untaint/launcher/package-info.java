/** Lays out a cluster, and starts and stops its nodes as local processes. */
@NullMarked
package dev.untaint.launcher;

import org.jspecify.annotations.NullMarked;
