/** Shortens long chains of members across log groups, which would cost a message for each link. */
@NullMarked
package dev.untaint.analysis.trace.chain;

import org.jspecify.annotations.NullMarked;
