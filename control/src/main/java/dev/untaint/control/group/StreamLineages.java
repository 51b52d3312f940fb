package dev.untaint.control.group;

import dev.untaint.analysis.history.StreamState;
import dev.untaint.model.codec.Since;
import dev.untaint.model.lineage.Lineage;
import dev.untaint.model.lineage.StreamReceipt;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The part of a group's replicated state that identifies the history of each stream. Each owner starts a branch. */
public final class StreamLineages {
    /**
     * One stream's lineage in a checkpoint.
     *
     * @param lossMillis the time of the last loss that was accepted where the stream was copied from, or 0
     */
    public record Entry(
            int shardId, Lineage lineage, @Since(5) long lossMillis) {}

    /** What a shard's receipt says about the shard and the log. */
    enum Verdict {
        /** The log has everything that the receipt covers, or another group holds the stream. */
        CONSISTENT,
        /** The shard's store is of a history that the present one supersedes, or whose loss was accepted. */
        OBSOLETE_STORE,
        LOG_LOSS
    }

    private final GroupState state;
    private final Map<Integer, Entry> lineages = new TreeMap<>();

    StreamLineages(GroupState state, List<Entry> entries) {
        this.state = state;
        entries.forEach(entry -> lineages.put(entry.shardId, entry));
    }

    List<Entry> createSnapshot() {
        return List.copyOf(lineages.values());
    }

    Lineage get(int shardId) {
        return getEntry(shardId).lineage;
    }

    void put(int shardId, Lineage lineage) {
        lineages.put(shardId, new Entry(shardId, lineage, getEntry(shardId).lossMillis));
    }

    /** Returns the time of the last accepted loss of a group that held or was receiving the stream then, or 0. */
    long getLossMillis(int shardId) {
        long inheritedMillis = getEntry(shardId).lossMillis;
        return state.getLayout().hasArrivedAfterLoss(shardId)
                ? inheritedMillis
                : Math.max(inheritedMillis, state.getLineage().getAcceptance().timeMillis());
    }

    void inheritLoss(int shardId, long lossMillis) {
        if (lossMillis > getEntry(shardId).lossMillis) {
            lineages.put(shardId, new Entry(shardId, get(shardId), lossMillis));
        }
    }

    private Entry getEntry(int shardId) {
        Entry entry = lineages.get(shardId);
        return entry != null ? entry : new Entry(shardId, Lineage.INITIAL, 0);
    }

    /** Returns the new owner's writer epoch. It is the start of its branch, so no other history grants the same one. */
    long startBranch(GroupCommand.Open open) {
        StreamState stream = state.getStream(open.shardId());
        if (open.timeMillis() == 0) {
            return stream.writerEpoch() + 1; // The command has schema version 3.
        }
        Lineage lineage = get(open.shardId())
                .withBranch(
                        open.owner().processId(),
                        Math.max(open.timeMillis(), getLossMillis(open.shardId())),
                        stream.endPosition());
        put(open.shardId(), lineage);
        return lineage.getLastBranch().startMillis();
    }

    /** A branch that another node has started makes no receipt obsolete, since that node could not know of it. */
    Verdict checkReceipt(int shardId, int nodeId, StreamReceipt receipt) {
        long presentSinceMillis;
        boolean isOtherHistory = false;
        if (state.getLayout().holdsStream(shardId)) {
            StreamState stream = state.getStream(shardId);
            if (get(shardId).contains(receipt.mark(), stream.endPosition())
                    && (receipt.getWriterEpoch() != stream.writerEpoch() || receipt.sequence() <= stream.sequence())) {
                return Verdict.CONSISTENT;
            }
            if (get(shardId).hasPruned(receipt.mark())) {
                return Verdict.OBSOLETE_STORE;
            }
            long originMillis = get(shardId).originMillis();
            isOtherHistory = originMillis != 0 && originMillis != receipt.mark().originMillis();
            presentSinceMillis = Math.max(originMillis, state.getStreamOwners().getWriterEpoch(shardId, nodeId));
        } else if (receipt.getWriterEpoch() > 0
                && state.getLayout().getTopology().findShard(shardId) == null) {
            presentSinceMillis = state.getLineage().getOriginMillis(); // The log may have lost the shard's split.
        } else {
            return Verdict.CONSISTENT;
        }
        // A history without steps never replaces one with steps, whichever began later.
        boolean isSuperseded = receipt.hasSteps()
                ? state.hasSteps() && receipt.timeMillis() < presentSinceMillis
                : isOtherHistory || receipt.getWriterEpoch() < presentSinceMillis;
        return isSuperseded || receipt.getWriterEpoch() < getLossMillis(shardId)
                ? Verdict.OBSOLETE_STORE
                : Verdict.LOG_LOSS;
    }
}
