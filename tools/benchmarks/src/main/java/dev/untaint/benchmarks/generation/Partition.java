package dev.untaint.benchmarks.generation;

import dev.untaint.model.record.Op;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * The streams of one {@link StreamSink}. Building their records and appending them are two chains of tasks, each of
 * which runs in order. Owned by the generator's thread.
 */
final class Partition {
    /** A step of the query with {@code queryIndex} among the distinct ones. */
    record QueryStep(int queryIndex, int rootShardId, int shardId, String principal, String key, List<Op> ops) {}

    private final StreamSink sink;
    private final Schedule schedule;
    private final int distinctQueryCount;
    private final Int2ObjectMap<StreamBuilder> streams = new Int2ObjectLinkedOpenHashMap<>();

    /** In the order of their queries. They are complete before the first batch with queries is submitted. */
    private final List<QueryStep> querySteps = new ArrayList<>();

    private List<Draft> drafts = new ArrayList<>();
    private CompletableFuture<List<Runnable>> building = CompletableFuture.completedFuture(List.of());
    private CompletableFuture<?> appending = building;

    /** The number of query steps so far, with repetitions. It belongs to the building task. */
    private long queryStepCount;

    Partition(Collection<Integer> shardIds, StreamSink sink, Schedule schedule, int distinctQueryCount) {
        this.sink = sink;
        this.schedule = schedule;
        this.distinctQueryCount = distinctQueryCount;
        shardIds.stream().sorted().forEach(shardId -> streams.put(shardId.intValue(), new StreamBuilder(shardId)));
    }

    void addQueryStep(QueryStep step) {
        querySteps.add(step);
    }

    void addDraft(Draft draft) {
        drafts.add(draft);
    }

    /** Appends the drafts so far and the queries before {@code endSlot}, in the background. */
    CompletableFuture<?> submitBatch(long endSlot, Executor executor) {
        List<Draft> batch = drafts;
        drafts = new ArrayList<>(batch.size());
        building = building.thenApplyAsync(_ -> buildRecords(batch, endSlot), executor);
        appending = appending.thenAcceptBothAsync(building, (_, appends) -> appends.forEach(Runnable::run), executor);
        return appending;
    }

    /** Call it after the last batch is complete. */
    List<GeneratedStream> describeStreams() {
        return streams.values().stream().map(StreamBuilder::describe).toList();
    }

    private List<Runnable> buildRecords(List<Draft> batch, long endSlot) {
        for (Draft draft : batch) {
            streams.get(draft.shardId()).addDraft(draft);
        }
        addQueries(schedule.countQueries(endSlot));
        List<Runnable> appends = new ArrayList<>();
        for (StreamBuilder stream : streams.values()) {
            stream.flush(schedule.getTimeMillis(endSlot), endSlot == schedule.getSlotCount(), sink, appends);
        }
        return appends;
    }

    private void addQueries(long endQueryIndex) {
        for (; endQueryIndex > 0 && !querySteps.isEmpty(); queryStepCount++) {
            QueryStep step = querySteps.get((int) (queryStepCount % querySteps.size()));
            long queryIndex = queryStepCount / querySteps.size() * distinctQueryCount + step.queryIndex;
            if (queryIndex >= endQueryIndex) {
                return;
            }
            streams.get(step.shardId)
                    .addQueryRead(
                            schedule.createQueryId(queryIndex, step.rootShardId), step.principal, step.key, step.ops);
        }
    }
}
