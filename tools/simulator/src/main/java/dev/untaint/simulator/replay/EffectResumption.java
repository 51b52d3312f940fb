package dev.untaint.simulator.replay;

import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.simulator.cluster.DurableRecord;
import dev.untaint.simulator.cluster.DurableState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A release that attempts an abandoned effect again, and so creates no effect. */
public record EffectResumption(long effectId, long timestamp) {
    public static List<EffectResumption> listAll(DurableState state) {
        List<EffectResumption> resumptions = new ArrayList<>();
        Set<Long> unknownIds = new HashSet<>();
        for (DurableRecord durable : state.getRecords()) {
            if (durable.record() instanceof StreamRecord.EffectsPaired paired) {
                paired.pairings().stream()
                        .filter(EffectPairing::hasUnknownOutcome)
                        .forEach(pairing -> unknownIds.add(pairing.getEffectId()));
            } else if (durable.record() instanceof StreamRecord.EffectOutcomeRecorded outcome) {
                unknownIds.remove(outcome.effectId());
            } else if (durable.record() instanceof StreamRecord.EffectReleased released
                    && unknownIds.remove(released.pairing().getEffectId())) {
                resumptions.add(new EffectResumption(released.pairing().getEffectId(), durable.timestamp()));
            }
        }
        return resumptions;
    }
}
