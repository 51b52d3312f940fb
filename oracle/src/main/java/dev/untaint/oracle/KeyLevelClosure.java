package dev.untaint.oracle;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The closure that key-granular tracking would give: a command is a suspect if it is marked, if a suspect sent it, or
 * if it accesses a key after a suspect wrote that key. Only requests with a step before the activation count.
 *
 * <p>Steps are numbered across all shards. Each key has a cursor that only moves backwards, so the search is linear.
 */
final class KeyLevelClosure {
    private static final int NONE = -1;

    private final RequestTable requests;
    private final int[] stepRequests;
    private final int[] stepKeys;
    private final int[] previousStepOfKey;
    private final int[] previousStepOfRequest;
    private final int[] lastUnvisitedStepOfKey;
    private final int[] lastStepOfRequest;
    private final BitSet writingSteps = new BitSet();
    private final Int2ObjectMap<IntArrayList> childrenByRequest = new Int2ObjectOpenHashMap<>();
    private final BitSet suspects = new BitSet();
    private final IntArrayList unvisitedSuspects = new IntArrayList();

    private KeyLevelClosure(List<ShardHistory> shards, RequestTable requests) {
        this.requests = requests;
        int stepCount = shards.stream().mapToInt(ShardHistory::getStepCount).sum();
        stepRequests = new int[stepCount];
        stepKeys = new int[stepCount];
        previousStepOfKey = new int[stepCount];
        previousStepOfRequest = new int[stepCount];
        lastUnvisitedStepOfKey =
                new int[shards.stream().mapToInt(ShardHistory::getKeyCount).sum()];
        lastStepOfRequest = new int[requests.getCount()];
        Arrays.fill(lastUnvisitedStepOfKey, NONE);
        Arrays.fill(lastStepOfRequest, NONE);
    }

    static int countSuspects(
            int epoch, List<ShardHistory> shards, RequestTable requests, Members members, Parallelism parallelism) {
        KeyLevelClosure closure = new KeyLevelClosure(shards, requests);
        int firstStep = 0;
        int firstKey = 0;
        for (ShardHistory shard : shards) {
            closure.indexRequests(shard, firstStep, parallelism);
            for (int step = 0; step < shard.getStepCount() && shard.getStepEpoch(step) < epoch; step++) {
                if (members.getRemovalEpoch(shard.getMember(step)) >= epoch) {
                    closure.linkStep(firstStep + step, firstKey + shard.getKey(step));
                }
            }
            firstStep += shard.getStepCount();
            firstKey += shard.getKeyCount();
        }
        for (int member = 0; member < members.getCount(); member++) {
            if (members.getRemovalEpoch(member) == epoch && members.isMarked(member)) {
                closure.addSuspect(requests.find(members.getRequestId(member)));
            }
        }
        return closure.expand();
    }

    private void indexRequests(ShardHistory shard, int firstStep, Parallelism parallelism) {
        parallelism
                .streamIndexes(shard.getStepCount())
                .forEach(step -> stepRequests[firstStep + step] = requests.find(shard.getRequestId(step)));
        for (int op = 0; op < shard.getOpCount(); op++) {
            if (shard.getKind(op).isWrite()) {
                writingSteps.set(firstStep + shard.getStep(op));
            }
        }
        for (int send = 0; send < shard.getSendSteps().size(); send++) {
            int sender = stepRequests[firstStep + shard.getSendSteps().getInt(send)];
            childrenByRequest
                    .computeIfAbsent(sender, _ -> new IntArrayList(1))
                    .add(requests.find(shard.getSendChildIds().getLong(send)));
        }
    }

    private void linkStep(int step, int key) {
        stepKeys[step] = key;
        previousStepOfKey[step] = lastUnvisitedStepOfKey[key];
        lastUnvisitedStepOfKey[key] = step;
        previousStepOfRequest[step] = lastStepOfRequest[stepRequests[step]];
        lastStepOfRequest[stepRequests[step]] = step;
    }

    private void addSuspect(int request) {
        if (request >= 0 && lastStepOfRequest[request] != NONE && !suspects.get(request)) {
            suspects.set(request);
            unvisitedSuspects.add(request);
        }
    }

    private int expand() {
        while (!unvisitedSuspects.isEmpty()) {
            int request = unvisitedSuspects.popInt();
            for (int step = lastStepOfRequest[request]; step != NONE; step = previousStepOfRequest[step]) {
                if (writingSteps.get(step)) {
                    addLaterAccessors(step);
                }
            }
            IntArrayList children = childrenByRequest.get(request);
            if (children != null) {
                children.forEach((int child) -> addSuspect(child));
            }
        }
        return suspects.cardinality();
    }

    private void addLaterAccessors(int writingStep) {
        int key = stepKeys[writingStep];
        while (lastUnvisitedStepOfKey[key] > writingStep) {
            int step = lastUnvisitedStepOfKey[key];
            addSuspect(stepRequests[step]);
            lastUnvisitedStepOfKey[key] = previousStepOfKey[step];
        }
    }
}
