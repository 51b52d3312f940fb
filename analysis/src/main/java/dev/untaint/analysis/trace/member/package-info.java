/** Finds the marked requests, and reads the steps of members from the history. */
@NullMarked
package dev.untaint.analysis.trace.member;

import org.jspecify.annotations.NullMarked;
