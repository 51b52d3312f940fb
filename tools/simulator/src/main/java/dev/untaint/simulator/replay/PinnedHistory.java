package dev.untaint.simulator.replay;

import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.Pin;
import dev.untaint.oracle.replay.Action;
import dev.untaint.simulator.cluster.DurableRecord;
import dev.untaint.simulator.cluster.DurableState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Compares the writes to the field of {@code pin} in a corrected history with those of the originals. */
public record PinnedHistory(DurableState state, Pin pin) {
    private record Write(long requestId, long timestamp, Action action) {}

    public boolean isChangedBy(CorrectedHistories.Epoch epoch) {
        return findLastChangeTimestamp(epoch).isPresent();
    }

    /** Returns the timestamp of the last write that is not at the same index, from the end, in both histories. */
    OptionalLong findLastChangeTimestamp(CorrectedHistories.Epoch epoch) {
        int number = epoch.closure().epoch();
        Map<String, List<Write>> corrected = groupWrites(epoch.steps(), number);
        Map<String, List<Write>> originals = groupWrites(state.getRecords(), number - 1);
        return Stream.concat(corrected.keySet().stream(), originals.keySet().stream())
                .distinct()
                .flatMap(key -> streamDifferingWrites(
                        corrected.getOrDefault(key, List.of()), originals.getOrDefault(key, List.of())))
                .mapToLong(Write::timestamp)
                .max();
    }

    private static Stream<Write> streamDifferingWrites(List<Write> first, List<Write> second) {
        int equalCount = 0;
        while (equalCount < Math.min(first.size(), second.size())
                && first.reversed().get(equalCount).equals(second.reversed().get(equalCount))) {
            equalCount++;
        }
        return Stream.concat(
                first.reversed().stream().skip(equalCount),
                second.reversed().stream().skip(equalCount));
    }

    private Map<String, List<Write>> groupWrites(List<DurableRecord> records, int lastEpoch) {
        Map<String, List<Write>> writes = new HashMap<>();
        for (DurableRecord durable : records) {
            if (durable.record() instanceof StreamRecord.Step step
                    && step.epoch() <= lastEpoch
                    && durable.shard().service().equals(pin.service())) {
                RecordConverter.convertStep(pin.service(), step).actions().stream()
                        .filter(action -> action instanceof Action.Write write
                                && write.field().equals(pin.field()))
                        .forEach(write -> writes.computeIfAbsent(step.key(), _ -> new ArrayList<>())
                                .add(new Write(step.request().id(), step.timestamp(), write)));
            }
        }
        return writes;
    }
}
