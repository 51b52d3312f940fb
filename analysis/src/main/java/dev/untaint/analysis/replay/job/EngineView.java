package dev.untaint.analysis.replay.job;

import dev.untaint.model.id.Stamp;
import java.util.List;

/**
 * The engines of a run. An id that increases names the successor of a failed engine. An engine that starts with a
 * higher id than some peers recovers from those, and no id changes until it has recovered.
 *
 * @param engineIds by group, or empty if no engine is ever replaced
 * @param releasesMessages the recovering engines have done what they can without their peers
 */
public record EngineView(List<Stamp> engineIds, boolean releasesMessages) {
    public static final EngineView UNCHANGING = new EngineView(List.of(), false);
}
