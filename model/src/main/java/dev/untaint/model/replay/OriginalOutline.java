package dev.untaint.model.replay;

import java.util.List;

/**
 * What only a run of the handler on an original's records reveals.
 *
 * @param calls all of the original's, by index, each with its target
 * @param timedSteps the sorted indexes of the steps that had an operation or read the time
 */
public record OriginalOutline(List<OutgoingCall> calls, long[] timedSteps) {}
