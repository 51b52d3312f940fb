/** What a repair does to honest requests: which run again, get another response or stop, and what pins keep. */
@NullMarked
package dev.untaint.analysis.report.honest;

import org.jspecify.annotations.NullMarked;
