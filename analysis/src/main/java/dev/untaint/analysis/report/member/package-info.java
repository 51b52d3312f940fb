/** The members of a closure: their list, and their counts by handler and time. */
@NullMarked
package dev.untaint.analysis.report.member;

import org.jspecify.annotations.NullMarked;
