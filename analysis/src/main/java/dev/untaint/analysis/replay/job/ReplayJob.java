package dev.untaint.analysis.replay.job;

import dev.untaint.analysis.trace.closure.TraceJob;
import dev.untaint.model.repair.EngineSetup;
import dev.untaint.model.repair.Pin;
import java.util.List;

/**
 * What an engine computes. In a removal, no handler runs and there is no pass, but executors evaluate operations.
 *
 * @param trace must not be frozen. Its earlier closures must include their ranges of copied records.
 * @param group the log group of this engine
 * @param candidateIds the requests of all groups that a resubmission or a revert restores, unless a standing selector
 *     matches them, their end is not recorded, or they are children that nobody sends
 */
public record ReplayJob(TraceJob trace, EngineSetup setup, int group, long[] candidateIds, List<Pin> pins) {}
