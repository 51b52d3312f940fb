package dev.untaint.analysis.selection;

import dev.untaint.analysis.replay.read.NewChildIndex;
import dev.untaint.model.selector.FoundRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;

/**
 * A child request without an original, as the last repair that has sent it describes it. Like an original, it stays
 * known after its removal.
 *
 * @param runEpoch the last repair whose revision runs it, or 0
 */
public record AddedChild(NewChildIndex.Entry entry, int runEpoch) {
    /** Returns the children by id. */
    static Map<Long, AddedChild> collect(SortedMap<Integer, Map<Long, NewChildIndex.Entry>> entriesByEpoch) {
        Map<Long, AddedChild> children = new HashMap<>();
        entriesByEpoch.forEach((epoch, entries) -> entries.forEach((id, entry) -> {
            AddedChild earlier = children.get(id);
            int earlierEpoch = earlier == null ? 0 : earlier.runEpoch;
            if (entry.input() != null) {
                children.put(id, new AddedChild(entry, entry.hasRun() ? epoch : earlierEpoch));
            }
        }));
        return children;
    }

    public FoundRequest describeRequest() {
        return new FoundRequest(
                entry.origin().request(),
                new FoundRequest.RootCall(
                        entry.root().service(),
                        entry.root().key(),
                        entry.handler(),
                        Objects.requireNonNull(entry.input())));
    }
}
