/** The effects of a finished repair that need a person, and their sign-offs. */
@NullMarked
package dev.untaint.core.report.worklist;

import org.jspecify.annotations.NullMarked;
