/** The effects of a finished repair that need a person, and their sign-offs. */
@NullMarked
package dev.untaint.analysis.report.worklist;

import org.jspecify.annotations.NullMarked;
