package dev.untaint.oracle;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;

/**
 * Checks rule 4 for one repair. Starting from the marked requests, a reported member is justified if a justified member
 * sent it, or if leaving out some subset of the justified members' writes can change one of its observations. This is
 * the upper bound restricted to the reported closure, so members cannot justify each other in a cycle.
 *
 * <p>The fixed point is computed in rounds. A round folds, in parallel, each field that a newly justified member wrote.
 * A fold sees the members of earlier rounds and its own findings only, so the result does not depend on scheduling.
 */
final class Justification {
    private static final int UNJUSTIFIED = 0;

    private final int epoch;
    private final Members members;
    private final OperationEvaluator evaluator;
    private final Parallelism parallelism;
    /** Per member, the length of its chain of reasons. */
    private final int[] depths;

    private final List<FieldTask> tasks = new ArrayList<>();
    private final Edges tasksByWriter;
    private final Edges childrenBySender;
    private IntArrayList queuedTasks = new IntArrayList();

    /** A field on which the closure can change an observation of a member, the last of which is {@code lastOp}. */
    static final class FieldTask {
        final ShardHistory shard;
        final int field;
        int lastOp = Chains.END - 1;
        boolean isQueued;

        FieldTask(ShardHistory shard, int field) {
            this.shard = shard;
            this.field = field;
        }
    }

    /** Adjacency lists from member indexes to integers. */
    private static final class Edges {
        private final Chains lists = new Chains();
        private final IntArrayList targets = new IntArrayList();

        Edges(int memberCount) {
            for (int member = 0; member < memberCount; member++) {
                lists.addList();
            }
        }

        void add(int member, int target) {
            lists.append(member);
            targets.add(target);
        }

        void forEach(int member, IntConsumer action) {
            for (int edge = lists.getFirst(member); edge != Chains.END; edge = lists.getNext(edge)) {
                action.accept(targets.getInt(edge));
            }
        }
    }

    Justification(int epoch, Members members, OperationEvaluator evaluator, Parallelism parallelism) {
        this.epoch = epoch;
        this.members = members;
        this.evaluator = evaluator;
        this.parallelism = parallelism;
        depths = new int[members.getCount()];
        tasksByWriter = new Edges(members.getCount());
        childrenBySender = new Edges(members.getCount());
    }

    /** Reports the members without a reason, and returns the taint depth. */
    int check(List<ShardReplay> replays, Violations violations) {
        createTasks(replays);
        for (int member = 0; member < depths.length; member++) {
            if (isInRepair(member) && members.getSender(member) != Members.NONE) {
                childrenBySender.add(members.getSender(member), member);
            }
        }
        for (int member = 0; member < depths.length; member++) {
            if (isInRepair(member) && members.isMarked(member)) {
                justify(member, 1);
            }
        }
        while (!queuedTasks.isEmpty()) {
            runRound();
        }
        int taintDepth = 0;
        for (int member = 0; member < depths.length; member++) {
            taintDepth = Math.max(taintDepth, depths[member]);
            if (isInRepair(member) && depths[member] == UNJUSTIFIED) {
                violations.add(
                        Check.JUSTIFIED,
                        "repair " + epoch + " lists " + RequestIds.format(members.getRequestId(member))
                                + ", but no justified member sent it or wrote what it observed");
            }
        }
        return taintDepth;
    }

    private boolean isInRepair(int member) {
        return members.getRemovalEpoch(member) == epoch;
    }

    /** Drops the fields, such as hot counters, on which even the whole closure changes no member's observation. */
    private void createTasks(List<ShardReplay> replays) {
        List<List<FieldTask>> tasksByShard = parallelism
                .streamIndexes(replays.size())
                .mapToObj(index -> findRelevantFields(replays.get(index)))
                .toList();
        tasksByShard.forEach(tasks::addAll);
        for (int index = 0; index < tasks.size(); index++) {
            FieldTask task = tasks.get(index);
            ShardHistory shard = task.shard;
            for (int op = shard.getFirstOp(task.field); op < task.lastOp; op = shard.getNextOp(op)) {
                int member = shard.getMember(shard.getStep(op));
                if (shard.getKind(op).isWrite() && isInRepair(member)) {
                    tasksByWriter.add(member, index);
                }
            }
        }
    }

    List<FieldTask> findRelevantFields(ShardReplay replay) {
        ShardHistory shard = replay.getHistory();
        return parallelism
                .streamIndexes(shard.getFieldCount())
                .filter(replay::isWrittenByMember)
                .mapToObj(field -> {
                    FieldTask task = new FieldTask(shard, field);
                    task.lastOp = foldField(task, _ -> 1, (_, _) -> {});
                    return task;
                })
                .filter(task -> task.lastOp >= 0)
                .toList();
    }

    private void runRound() {
        IntArrayList round = queuedTasks;
        queuedTasks = new IntArrayList();
        round.forEach((int index) -> tasks.get(index).isQueued = false);
        List<Int2IntMap> findings = parallelism
                .streamIndexes(round.size())
                .mapToObj(index -> findJustifiedReaders(tasks.get(round.getInt(index))))
                .filter(found -> !found.isEmpty())
                .toList();
        for (Int2IntMap found : findings) {
            found.int2IntEntrySet().forEach(entry -> justify(entry.getIntKey(), entry.getIntValue()));
        }
    }

    /** Returns the depths of the members that this field newly justifies. */
    private Int2IntMap findJustifiedReaders(FieldTask task) {
        Int2IntMap found = new Int2IntOpenHashMap(0);
        IntUnaryOperator depthOf = member -> depths[member] != UNJUSTIFIED ? depths[member] : found.get(member);
        foldField(task, depthOf, (member, depth) -> {
            if (depthOf.applyAsInt(member) == UNJUSTIFIED) {
                found.put(member, depth);
            }
        });
        return found;
    }

    private void justify(int root, int depth) {
        if (depths[root] != UNJUSTIFIED) {
            return;
        }
        depths[root] = depth;
        IntArrayFIFOQueue senders = new IntArrayFIFOQueue();
        senders.enqueue(root);
        while (!senders.isEmpty()) {
            int member = senders.dequeueInt();
            tasksByWriter.forEach(member, this::enqueueTask);
            childrenBySender.forEach(member, child -> {
                if (depths[child] == UNJUSTIFIED) {
                    depths[child] = depths[member] + 1;
                    senders.enqueue(child);
                }
            });
        }
    }

    private void enqueueTask(int index) {
        if (!tasks.get(index).isQueued) {
            tasks.get(index).isQueued = true;
            queuedTasks.add(index);
        }
    }

    @FunctionalInterface
    private interface ReaderListener {
        void onAffectedReader(int member, int depth);
    }

    /**
     * Folds a field in the history of the previous epoch, where the writes of each member with a depth are optional.
     * Returns the last observation of a member that can change, or -1.
     */
    private int foldField(FieldTask task, IntUnaryOperator depthOf, ReaderListener listener) {
        ShardHistory shard = task.shard;
        HullFold fold = new HullFold(shard, evaluator);
        int lastAffectedOp = -1;
        FieldCursor cursor = new FieldCursor(shard, task.field, true);
        for (int op = cursor.advance(); op <= task.lastOp; op = cursor.advance()) {
            int step = shard.getStep(op);
            int member = shard.getMember(step);
            if (shard.getStepEpoch(step) >= epoch) {
                break;
            }
            if (isInRepair(member) && fold.canChangeObservation(op)) {
                lastAffectedOp = op;
                listener.onAffectedReader(member, fold.getWriterDepth() + 1);
            }
            if (!shard.getKind(op).isWrite() || members.getRemovalEpoch(member) < epoch) {
                continue;
            }
            int depth = isInRepair(member) ? depthOf.applyAsInt(member) : UNJUSTIFIED;
            if (depth == UNJUSTIFIED) {
                fold.applyWrite(op);
            } else {
                fold.applyOptionalWrite(op, depth);
            }
        }
        return lastAffectedOp;
    }
}
