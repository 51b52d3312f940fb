package dev.untaint.analysis.replay.message;

import dev.untaint.model.replay.ChildBinding;

/**
 * What a sender does about one child request in the corrected history.
 *
 * @param childId what {@code send} returns, which is not the request's id after a release
 * @param inputChanged the send is new, or had another input before the repair
 * @param lastTimestamp bounds the sleeps of the replacement of an aborted child, else {@link Long#MAX_VALUE}
 */
public record SendBinding(ChildBinding binding, long childId, boolean inputChanged, long lastTimestamp) {}
