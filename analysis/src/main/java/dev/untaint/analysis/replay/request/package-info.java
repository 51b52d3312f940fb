/** What every replay engine knows about the requests of all groups. */
@NullMarked
package dev.untaint.analysis.replay.request;

import org.jspecify.annotations.NullMarked;
