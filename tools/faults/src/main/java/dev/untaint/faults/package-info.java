/** A file system that injects faults and loses unsynced data, for tests. */
@NullMarked
package dev.untaint.faults;

import org.jspecify.annotations.NullMarked;
