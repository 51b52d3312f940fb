/** The calls for a repair's summary, lists, explanations and worklist. */
@NullMarked
package dev.untaint.server.admin.report;

import org.jspecify.annotations.NullMarked;
