package dev.untaint.core.coordinator;

import dev.untaint.core.record.ResubmissionProgress;
import java.util.List;

/** What an administrator sees of a resubmission. {@code waitingFor} names the groups and shards that are not done. */
public record ResubmissionStatus(Resubmission resubmission, ResubmissionProgress progress, List<String> waitingFor) {}
