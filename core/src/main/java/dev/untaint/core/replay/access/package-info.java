/** What a step requires of each field, and does to it. */
@NullMarked
package dev.untaint.core.replay.access;

import org.jspecify.annotations.NullMarked;
