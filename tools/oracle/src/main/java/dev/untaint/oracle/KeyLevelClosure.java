package dev.untaint.oracle;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The closure that key-granular tracking would give: a command is a suspect if it is marked, if a suspect sent it, or
 * if it accesses a key after a suspect wrote that key. Only requests with a step before the activation count.
 *
 * <p>The fixed point is computed in rounds, with the shards in parallel. A round reads, of each key, only the writes
 * before the first known write of a suspect. Threads only ever store true, and the last round stores nothing, so the
 * result does not depend on scheduling.
 */
final class KeyLevelClosure {
    private final int epoch;
    private final RequestTable requests;
    private final Members members;

    /** The requests that have a step before the activation, and that no earlier repair removed. */
    private final boolean[] candidates;

    private final boolean[] suspects;

    private KeyLevelClosure(int epoch, RequestTable requests, Members members) {
        this.epoch = epoch;
        this.requests = requests;
        this.members = members;
        candidates = new boolean[requests.getIndexLimit()];
        suspects = new boolean[candidates.length];
    }

    static int countSuspects(
            int epoch, List<ShardHistory> shards, RequestTable requests, Members members, Parallelism parallelism) {
        KeyLevelClosure closure = new KeyLevelClosure(epoch, requests, members);
        List<ShardSearch> searches = parallelism.mapElements(shards, shard -> closure.new ShardSearch(shard));
        for (int member = 0; member < members.getCount(); member++) {
            if (members.getRemovalEpoch(member) == epoch && members.isMarked(member)) {
                closure.addSuspect(member);
            }
        }
        boolean hasGrown = true;
        while (hasGrown) {
            hasGrown = parallelism.mapElements(searches, ShardSearch::runRound).contains(true);
        }
        return (int) IntStream.range(0, closure.suspects.length)
                .filter(request -> closure.suspects[request])
                .count();
    }

    /** Returns whether the request became a suspect. */
    private boolean addSuspect(int request) {
        if (suspects[request] || !candidates[request]) {
            return false;
        }
        suspects[request] = true;
        return true;
    }

    private final class ShardSearch {
        private final ShardHistory shard;
        private final BitSet relevantSteps = new BitSet();
        private final BitSet writingSteps = new BitSet();

        /** Per key, the first known write of a suspect, or else the end of the key's steps. */
        private final int[] firstSuspectWrites;

        private final int[] childRequests;

        ShardSearch(ShardHistory shard) {
            this.shard = shard;
            for (int step = 0; step < shard.getStepCount(); step++) {
                if (shard.getStepEpoch(step) < epoch && members.getRemovalEpoch(shard.getMember(step)) >= epoch) {
                    relevantSteps.set(step);
                    if (!candidates[shard.getRequest(step)]) {
                        candidates[shard.getRequest(step)] = true;
                    }
                }
            }
            for (int op = 0; op < shard.getOpCount(); op++) {
                if (shard.getKind(op).isWrite()) {
                    writingSteps.set(shard.getStep(op));
                }
            }
            writingSteps.and(relevantSteps);
            writingSteps.set(shard.getStepCount()); // Ends every search for the next write.
            firstSuspectWrites = new int[shard.getKeyCount()];
            Arrays.setAll(firstSuspectWrites, key -> shard.getFirstStep(key + 1));
            childRequests = new int[shard.getSendCount()];
            Arrays.setAll(childRequests, send -> requests.find(shard.getChildId(send)));
        }

        /** Returns whether it found a new suspect. */
        boolean runRound() {
            boolean hasGrown = false;
            int write = -1;
            for (int key = 0; key < firstSuspectWrites.length; key++) {
                if (write < shard.getFirstStep(key)) {
                    write = writingSteps.nextSetBit(shard.getFirstStep(key));
                }
                while (write < firstSuspectWrites[key] && !suspects[shard.getRequest(write)]) {
                    write = writingSteps.nextSetBit(write + 1);
                }
                for (int step = write + 1; step < firstSuspectWrites[key]; step++) {
                    hasGrown |= relevantSteps.get(step) && addSuspect(shard.getRequest(step));
                }
                firstSuspectWrites[key] = Math.min(firstSuspectWrites[key], write);
            }
            for (int send = 0; send < childRequests.length; send++) {
                if (childRequests[send] != RequestTable.NONE && suspects[shard.getSenderRequest(send)]) {
                    hasGrown |= addSuspect(childRequests[send]);
                }
            }
            return hasGrown;
        }
    }
}
