package dev.untaint.oracle;

import java.util.Arrays;
import java.util.List;

/** Numbers the requests that have a step densely, in id order, and counts their steps. Immutable. */
final class RequestTable {
    private final long[] requestIds;
    private final int[] stepCounts;

    RequestTable(List<ShardHistory> shards, int stepCount, Parallelism parallelism) {
        long[] sortedIds = new long[stepCount];
        int offset = 0;
        for (ShardHistory shard : shards) {
            for (int step = 0; step < shard.getStepCount(); step++) {
                sortedIds[offset++] = shard.getRequestId(step);
            }
        }
        parallelism.sort(sortedIds);
        int[] counts = new int[stepCount];
        int requestCount = 0;
        for (long requestId : sortedIds) {
            if (requestCount == 0 || sortedIds[requestCount - 1] != requestId) {
                sortedIds[requestCount++] = requestId;
            }
            counts[requestCount - 1]++;
        }
        requestIds = Arrays.copyOf(sortedIds, requestCount);
        stepCounts = Arrays.copyOf(counts, requestCount);
    }

    int getCount() {
        return requestIds.length;
    }

    /** Returns the index of a request, or a negative number if it has no step. */
    int find(long requestId) {
        return Arrays.binarySearch(requestIds, requestId);
    }

    int countSteps(long requestId) {
        int request = find(requestId);
        return request < 0 ? 0 : stepCounts[request];
    }
}
