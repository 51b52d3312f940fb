package dev.untaint.control.group;

import dev.untaint.analysis.history.History;
import dev.untaint.model.id.Stamp;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.EngineRun;
import dev.untaint.model.repair.WorkShare;
import dev.untaint.protocol.environment.Background;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;

/**
 * Fills the shards' feeds from the durable revisions of one run of the replay engine. It needs no engine, so it works
 * the same before the commit, for a shard that has restarted, and under a later leader.
 */
final class RevisionFeeds implements RunDriver {
    private record Task(ShardFeed feed, RevisionCursor cursor, long chunkCount) {}

    private final GroupTerm term;
    private final int epoch;
    private final IntFunction<Stamp> runIds;
    private final IntToLongFunction durableChunkCounts;

    /** By shard: the last task. Its feed has all of {@code chunkCount} chunks of revisions, if its cursor has ended. */
    private final Map<Integer, Task> lastTasks = new HashMap<>();

    private String failure = "";
    private long failureMillis;
    private long callCount;
    private boolean running;

    /**
     * @param runIds returns, for a shard id, the run id of its revisions
     * @param durableChunkCounts returns, for a shard id, a number that grows when revisions become durable
     */
    RevisionFeeds(GroupTerm term, int epoch, IntFunction<Stamp> runIds, IntToLongFunction durableChunkCounts) {
        this.term = term;
        this.epoch = epoch;
        this.runIds = runIds;
        this.durableChunkCounts = durableChunkCounts;
    }

    /** Creates the driver of a prepared or committed repair whose run has ended. */
    static RunDriver createFrozen(GroupTerm term, Closure closure) {
        EngineRun run = closure.engineRun();
        return run == null || !run.hasRevisions()
                ? TracerDriver.createFrozen(term, closure.withoutRestored())
                : new RevisionFeeds(term, closure.epoch(), run::getRevisionRunId, _ -> 0);
    }

    @Override
    public int getEpoch() {
        return epoch;
    }

    @Override
    public long getCallCount() {
        return callCount;
    }

    @Override
    public String getRefusal() {
        return failure;
    }

    @Override
    public boolean hasBeenStoppedFor(long durationMillis) {
        return !failure.isEmpty() && term.node.getMonotonicMillis() - failureMillis >= durationMillis;
    }

    @Override
    public void releaseMemory() {
        lastTasks.clear();
    }

    @Override
    public void advance(Collection<ShardSession> sessions, boolean closureFinal, WorkShare share) {
        List<Task> tasks = new ArrayList<>();
        for (ShardSession session : sessions) {
            ShardFeed feed = session.getFeed();
            if (feed == null) {
                continue;
            }
            Task last = lastTasks.get(session.getId());
            long chunkCount = durableChunkCounts.applyAsLong(session.getId());
            if (last != null && last.chunkCount != chunkCount) {
                feed.setComplete(false);
            }
            if (!running && !feed.isComplete() && feed.hasRoom()) {
                Task task = new Task(
                        feed, feed.start() || last == null ? createCursor(session.getId()) : last.cursor, chunkCount);
                lastTasks.put(session.getId(), task);
                tasks.add(task);
            }
        }
        if (!tasks.isEmpty()) {
            runTasks(tasks);
        }
    }

    private RevisionCursor createCursor(int shardId) {
        PreparedRepair committed = term.state.findCommitted(epoch);
        return new RevisionCursor(
                term.state.getLayout().getTopology(),
                runIds.apply(shardId),
                shardId,
                committed == null ? null : committed.closure());
    }

    private void runTasks(List<Task> tasks) {
        History history = term.state.getHistory();
        long endOffset = history.getEndOffset();
        Background background = term.node.environment().background();
        running = true;
        term.submitRead(
                () -> {
                    RevisionCursor.Page[] pages = new RevisionCursor.Page[tasks.size()];
                    background.runParallel(
                            pages.length,
                            index ->
                                    pages[index] = tasks.get(index).cursor.readPage(history.createReader(), endOffset));
                    return pages;
                },
                pages -> {
                    running = false;
                    callCount++;
                    for (int index = 0; index < pages.length; index++) {
                        addPage(tasks.get(index), pages[index]);
                    }
                    term.loop.requestRun();
                },
                error -> {
                    failureMillis = term.node.getMonotonicMillis();
                    failure =
                            "log group " + term.node.getGroup() + " cannot read the revisions of its shards: " + error;
                    term.loop.requestRun();
                    throw error;
                });
    }

    private void addPage(Task task, RevisionCursor.Page page) {
        int shardId = task.cursor.getShardId();
        page.chunks().forEach(task.feed::addChunk);
        task.feed.setComplete(page.isLast() && task.chunkCount == durableChunkCounts.applyAsLong(shardId));
    }
}
