package dev.untaint.core.replay.message;

import dev.untaint.core.replay.model.ChildBinding;

/**
 * What a sender does about one child request in the corrected history.
 *
 * @param childId what {@code send} returns, which is not the request's id if a replay has delivered it
 * @param inputChanged the send is new, or had another input before the repair
 * @param abortedRunId that of the sender; see {@link dev.untaint.core.repair.FeedItem.CallEmits}
 */
public record SendBinding(ChildBinding binding, long childId, boolean inputChanged, long abortedRunId) {}
