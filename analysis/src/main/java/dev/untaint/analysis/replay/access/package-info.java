/** What a step requires of each field, and does to it. */
@NullMarked
package dev.untaint.analysis.replay.access;

import org.jspecify.annotations.NullMarked;
