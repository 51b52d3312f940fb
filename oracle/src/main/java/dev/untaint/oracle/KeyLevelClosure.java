package dev.untaint.oracle;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The closure that key-granular tracking would give: a command is a suspect if it is marked, if a suspect sent it, or
 * if it accesses a key after a suspect wrote that key. Only requests with a step before the activation count.
 *
 * <p>Steps are numbered across all shards, so those of one key are consecutive. A suspect's write visits the steps
 * after it, up to the first that was visited before, so the search is linear.
 */
final class KeyLevelClosure {
    private final int epoch;
    private final List<ShardHistory> shards;
    private final RequestTable requests;
    private final Members members;
    private final int[] shardFirstSteps;

    /** A key's first step counts as visited, since it follows no write of that key. So does the end of a shard. */
    private final BitSet visitedSteps = new BitSet();

    /** The requests that have a step before the activation, and that no earlier repair removed. */
    private final BitSet candidates = new BitSet();

    private final BitSet suspectSet = new BitSet();

    /** Per request, where its edges start. An edge is a writing step, or the complement of a child request's index. */
    private final int[] firstEdges;

    private final int[] edges;
    private final IntArrayList suspects = new IntArrayList();

    @FunctionalInterface
    private interface EdgeVisitor {
        void visit(int request, int edge);
    }

    private KeyLevelClosure(int epoch, List<ShardHistory> shards, RequestTable requests, Members members) {
        this.epoch = epoch;
        this.shards = shards;
        this.requests = requests;
        this.members = members;
        shardFirstSteps = new int[shards.size() + 1];
        for (int index = 0; index < shards.size(); index++) {
            // The unused number after each shard keeps the first steps distinct.
            shardFirstSteps[index + 1] =
                    Math.addExact(shardFirstSteps[index], shards.get(index).getStepCount() + 1);
            indexSteps(shards.get(index), shardFirstSteps[index]);
        }
        firstEdges = new int[requests.getIndexLimit() + 1];
        forEachEdge((request, _) -> firstEdges[request]++);
        for (int request = 1; request < firstEdges.length; request++) {
            firstEdges[request] += firstEdges[request - 1];
        }
        edges = new int[firstEdges[firstEdges.length - 1]];
        forEachEdge((request, edge) -> edges[--firstEdges[request]] = edge);
    }

    static int countSuspects(int epoch, List<ShardHistory> shards, RequestTable requests, Members members) {
        KeyLevelClosure closure = new KeyLevelClosure(epoch, shards, requests, members);
        for (int member = 0; member < members.getCount(); member++) {
            if (members.getRemovalEpoch(member) == epoch && members.isMarked(member)) {
                closure.addSuspect(member);
            }
        }
        return closure.expand();
    }

    private boolean isRelevant(ShardHistory shard, int step) {
        return shard.getStepEpoch(step) < epoch && members.getRemovalEpoch(shard.getMember(step)) >= epoch;
    }

    private void indexSteps(ShardHistory shard, int firstStep) {
        for (int key = 0; key <= shard.getKeyCount(); key++) {
            visitedSteps.set(firstStep + shard.getFirstStep(key));
        }
        for (int step = 0; step < shard.getStepCount(); step++) {
            if (isRelevant(shard, step)) {
                candidates.set(shard.getRequest(step));
            }
        }
    }

    private void forEachEdge(EdgeVisitor visitor) {
        for (int index = 0; index < shards.size(); index++) {
            ShardHistory shard = shards.get(index);
            int lastWritingStep = -1;
            for (int op = 0; op < shard.getOpCount(); op++) {
                if (shard.getKind(op).isWrite() && shard.getStep(op) != lastWritingStep) {
                    lastWritingStep = shard.getStep(op);
                    if (isRelevant(shard, lastWritingStep)) {
                        visitor.visit(shard.getRequest(lastWritingStep), shardFirstSteps[index] + lastWritingStep);
                    }
                }
            }
            for (int send = 0; send < shard.getSendCount(); send++) {
                int child = requests.find(shard.getChildId(send));
                if (child != RequestTable.NONE) {
                    visitor.visit(shard.getSenderRequest(send), ~child);
                }
            }
        }
    }

    private void addSuspect(int request) {
        if (!suspectSet.get(request) && candidates.get(request)) {
            suspectSet.set(request);
            suspects.add(request);
        }
    }

    private int expand() {
        for (int index = 0; index < suspects.size(); index++) {
            int request = suspects.getInt(index);
            for (int edge = firstEdges[request]; edge < firstEdges[request + 1]; edge++) {
                if (edges[edge] < 0) {
                    addSuspect(~edges[edge]);
                } else if (!visitedSteps.get(edges[edge] + 1)) {
                    addAccessors(edges[edge] + 1);
                }
            }
        }
        return suspects.size();
    }

    /** {@code fromStep} is not visited, so it is not the first step of a shard. */
    private void addAccessors(int fromStep) {
        int index = -Arrays.binarySearch(shardFirstSteps, fromStep) - 2;
        ShardHistory shard = shards.get(index);
        int toStep = visitedSteps.nextSetBit(fromStep);
        visitedSteps.set(fromStep, toStep);
        for (int step = fromStep - shardFirstSteps[index]; step < toStep - shardFirstSteps[index]; step++) {
            if (isRelevant(shard, step)) {
                addSuspect(shard.getRequest(step));
            }
        }
    }
}
