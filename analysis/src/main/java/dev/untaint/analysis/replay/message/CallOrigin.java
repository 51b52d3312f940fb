package dev.untaint.analysis.replay.message;

import dev.untaint.model.record.KeyedRun;
import dev.untaint.model.record.RequestInfo;
import org.jspecify.annotations.Nullable;

/**
 * What a call without a record needs to know about itself.
 *
 * @param firstEpoch no step of its request has ever had an earlier one
 */
public record CallOrigin(
        RequestInfo request, String handler, @Nullable KeyedRun keyedRun, int firstEpoch) {}
