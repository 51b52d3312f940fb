/** What a replay engine gets from its log group, and returns to it. */
@NullMarked
package dev.untaint.analysis.replay.job;

import org.jspecify.annotations.NullMarked;
