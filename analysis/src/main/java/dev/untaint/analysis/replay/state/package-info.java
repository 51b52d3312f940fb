/** The calls that a replay engine has loaded: their originals, executions and links to other calls. */
@NullMarked
package dev.untaint.analysis.replay.state;

import org.jspecify.annotations.NullMarked;
