package dev.untaint.analysis.selection;

import dev.untaint.analysis.history.GroupView;
import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.replay.read.NewChildIndex;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StoredRecord;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Terms;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.selector.FoundRequest;
import dev.untaint.model.selector.Match;
import dev.untaint.model.selector.RequestOrigin;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads one log group's history through its indexes. One thread uses it at a time. */
public final class GroupHistory {
    public static final long NO_REPAIR = 0;

    private static final long FIRST_WINDOW_OFFSETS = 1 << 16;
    private static final int MAX_WINDOW_RECORDS = 1 << 14;
    private static final int MIN_CACHED_STEP_OPS = 16;
    private static final int MAX_CACHED_STEPS = 16;

    /** Receives a step and the shard that ran it. */
    public interface StepVisitor {
        void visit(StoredRecord stored, ShardInfo shard, StreamRecord.Step step);
    }

    /** Receives a request, and the repair that has undone it or {@link #NO_REPAIR}. */
    public interface MatchVisitor {
        void visit(FoundRequest found, long undoingRepairId);
    }

    private final List<Closure> closures;
    private final long expiredBeforeMillis;
    private final History history;
    private final Topology topology;
    private final HistoryReader reader;

    /** By offset, the oldest first. A step that sends many child requests is looked up once for each of them. */
    private final LinkedHashMap<Long, StoredRecord> largeSteps = new LinkedHashMap<>();

    /** Creates a view for the lookups of records, which knows no repairs. */
    public GroupHistory(History history, Topology topology) {
        this(history, topology, List.of(), 0);
    }

    /** Call it on the owner thread of {@code group}. Any thread may then use the view. */
    public GroupHistory(GroupView group) {
        this(group.getHistory(), group.getTopology(), group.getSavedClosures(), group.getExpiredBeforeMillis());
    }

    /** {@code closures} are in epoch order. The last may be that of a plan. */
    public GroupHistory(History history, Topology topology, List<Closure> closures, long expiredBeforeMillis) {
        this.closures = List.copyOf(closures);
        this.expiredBeforeMillis = expiredBeforeMillis;
        this.history = history;
        this.topology = topology;
        reader = history.createReader();
    }

    /** Returns the time from which the history is complete and retained, or 0 if it never had an older record. */
    public long findCoveredFromMillis(long retainedFromMillis) {
        return expiredBeforeMillis > 0 || history.findFirstOffset(retainedFromMillis) > 0
                ? Math.max(retainedFromMillis, expiredBeforeMillis)
                : 0;
    }

    /** Returns the id of the committed repair that has undone a request, or {@link #NO_REPAIR}. */
    public long findUndoingRepairId(long requestId) {
        Closure removal = Closure.findRemoval(closures, requestId);
        return removal == null ? NO_REPAIR : removal.repairId();
    }

    /** Returns those of the committed repairs, in epoch order. */
    public List<Closure> getClosures() {
        return closures;
    }

    /** Returns the closure of the repair of {@code epoch}, unless it has expired. */
    public Optional<Closure> findClosure(int epoch) {
        return closures.stream().filter(closure -> closure.epoch() == epoch).findFirst();
    }

    /** Returns the {@link Closure#cutoverMillis} of the repair of {@code epoch}, or 0 if it is unknown. */
    long findCutoverMillis(int epoch) {
        return findClosure(epoch).map(Closure::cutoverMillis).orElse(0L);
    }

    /** Visits the requests that match, each at least once, and once with its root call if that is in this group. */
    public void forEachMatch(Selector selector, MatchVisitor visitor) {
        LongOpenHashSet listedIds = new LongOpenHashSet();
        // A step that sent many of the requests is found through each of them, and visited once.
        LongOpenHashSet visitedOffsets = new LongOpenHashSet();
        StepVisitor stepVisitor = (stored, shard, step) -> {
            RequestInfo request = step.request();
            if (step.ops().size() > 1
                    && step.ops().stream().anyMatch(Op.Send.class::isInstance)
                    && !visitedOffsets.add(stored.offset())) {
                return;
            }
            boolean matches = selector.matches(request)
                    || (step.childDueMillis() != 0
                            && selector.matches(RequestOrigin.ofFirstStep(shard.service(), step)) == Match.YES);
            if (matches && (listedIds.add(request.id()) || step.input() != null)) {
                visitor.visit(FoundRequest.ofStep(shard, step), findUndoingRepairId(request.id()));
            }
            for (Op op : step.ops()) {
                if (op instanceof Op.Send send && selector.matches(request.createChild(send.childId()))) {
                    visitor.visit(
                            FoundRequest.ofChild(request, step.details().ancestry(), send),
                            findUndoingRepairId(send.childId()));
                }
            }
        };
        if (selector.requestIds() != null) {
            Arrays.stream(selector.requestIds()).forEach(id -> visitRequest(id, stepVisitor));
        } else if (selector.traceIds() != null) {
            visitTraces(selector.traceIds(), selector.fromMillis(), stepVisitor);
        } else {
            long term = Terms.ofPrincipal(Objects.requireNonNull(selector.principal()));
            visitSteps(Index.PRINCIPAL, term, history.findFirstOffset(selector.fromMillis()), stepVisitor);
        }
        if (selector.include() != null) {
            Arrays.stream(selector.include().requestIds()).forEach(id -> visitRequest(id, stepVisitor));
            visitTraces(selector.include().traceIds(), selector.defaultFromMillis(), stepVisitor);
        }
        visitNewChildren(selector, visitor);
    }

    /** Visits the matches among the child requests that only a replay has sent. */
    private void visitNewChildren(Selector selector, MatchVisitor visitor) {
        Map<Long, AddedChild> children = readAddedChildren(added -> {
            FoundRequest released = FoundRequest.ofChild(added.sender(), added.send());
            if (selector.matches(released.request())) {
                visitor.visit(released, findUndoingRepairId(released.getId()));
            }
        });
        children.forEach((id, child) -> {
            if (Ids.isDerived(id) && child.entry().isMatchedBy(selector)) {
                visitor.visit(child.describeRequest(), findUndoingRepairId(id));
            }
        });
    }

    /** Returns, by id, the child requests without an original that have run in a replay. */
    public Map<Long, AddedChild> readStartedChildren() {
        Map<Long, AddedChild> children = readAddedChildren(_ -> {});
        children.values().removeIf(child -> child.runEpoch() == 0);
        return children;
    }

    private Map<Long, AddedChild> readAddedChildren(Consumer<StreamRecord.SendAdded> onRelease) {
        return AddedChild.collect(
                NewChildIndex.readEntries(reader, topology, closures, history.getEndOffset(), onRelease));
    }

    /**
     * Like {@link #forEachMatch}, but a named id that is undone also leads to the requests that replace it. No index
     * has that link, so they are searched among the requests of its principal.
     */
    public void forEachMarked(Selector selector, MatchVisitor visitor) {
        long[] namedIds = selector.listNamedIds();
        Map<String, Long> fromMillisByPrincipal = new LinkedHashMap<>();
        forEachMatch(selector, (found, repairId) -> {
            visitor.visit(found, repairId);
            if (repairId != NO_REPAIR && Arrays.binarySearch(namedIds, found.getId()) >= 0) {
                fromMillisByPrincipal.merge(found.request().principal(), Ids.getTimeMillis(found.getId()), Math::min);
            }
        });
        fromMillisByPrincipal.forEach((principal, fromMillis) ->
                forEachMatch(new Selector(principal, fromMillis, Long.MAX_VALUE, null, null), (found, repairId) -> {
                    if (found.request().findResubmission() != null && selector.matches(found.request())) {
                        visitor.visit(found, repairId);
                    }
                }));
    }

    private void visitTraces(List<TraceId> traceIds, long fromMillis, StepVisitor visitor) {
        long fromOffset = history.findFirstOffset(fromMillis);
        traceIds.forEach(id -> visitSteps(Index.TRACE, Terms.ofTrace(id), fromOffset, visitor));
    }

    Topology getTopology() {
        return topology;
    }

    public History getHistory() {
        return history;
    }

    ShardInfo getShard(StoredRecord stored) {
        return topology.getShard(stored.shardId());
    }

    /** Visits a term's steps from {@code fromOffset} on. Terms collide, so the visitor checks each step. */
    void visitSteps(Index index, long term, long fromOffset, StepVisitor visitor) {
        reader.visitOffsets(index, term, false, fromOffset, history.getEndOffset(), offset -> {
            StoredRecord stored = readRecord(offset);
            if (stored != null && stored.record() instanceof StreamRecord.Step step) {
                visitor.visit(stored, getShard(stored), step);
            }
            return true;
        });
    }

    /** Returns whether a step of the request has a write, a send or an emit. */
    public boolean hasWritten(long requestId) {
        boolean[] found = {false};
        visitRequest(
                requestId,
                (_, _, step) -> found[0] |= step.request().id() == requestId
                        && step.ops().stream()
                                .anyMatch(op ->
                                        op instanceof Op.Write || op instanceof Op.Send || op instanceof Op.Emit));
        return found[0];
    }

    /** Visits the steps of a request, and the step that sent it. */
    public void visitRequest(long requestId, StepVisitor visitor) {
        visitSteps(Index.REQUEST, Terms.ofRequest(requestId), 0, visitor);
    }

    /**
     * Visits the records of {@code terms} newest first, until {@code visitor} returns false. An index is read
     * forward only, so this reads it in windows, which grow while they are sparse and shrink when one is too dense.
     */
    public void visitBackward(
            Map<Index, Long> terms,
            boolean writesOnly,
            long fromOffset,
            long toOffset,
            Predicate<StoredRecord> visitor) {
        LongArrayList offsets = new LongArrayList();
        long firstOffset = Math.max(fromOffset, history.getStartOffset());
        long endOffset = Math.min(toOffset, history.getEndOffset());
        long width = FIRST_WINDOW_OFFSETS;
        while (endOffset > firstOffset) {
            long startOffset = Math.max(firstOffset, endOffset - width);
            offsets.clear();
            for (Map.Entry<Index, Long> term : terms.entrySet()) {
                reader.findOffsets(
                        term.getKey(),
                        term.getValue(),
                        writesOnly,
                        startOffset,
                        endOffset,
                        MAX_WINDOW_RECORDS,
                        offsets);
            }
            if (offsets.size() >= MAX_WINDOW_RECORDS) {
                width = (endOffset - startOffset) / 4;
                continue;
            }
            offsets.unstableSort(null);
            for (int element = offsets.size() - 1; element >= 0; element--) {
                boolean isRepeat = element > 0 && offsets.getLong(element) == offsets.getLong(element - 1);
                StoredRecord stored = isRepeat ? null : reader.readRecord(offsets.getLong(element));
                if (stored != null && !visitor.test(stored)) {
                    return;
                }
            }
            endOffset = startOffset;
            width = offsets.size() < MAX_WINDOW_RECORDS / 4 ? Math.min(width, endOffset) * 2 : width;
        }
    }

    private @Nullable StoredRecord readRecord(long offset) {
        StoredRecord stored = largeSteps.get(offset);
        if (stored != null) {
            return stored;
        }
        stored = reader.readRecord(offset);
        if (stored != null
                && stored.record() instanceof StreamRecord.Step step
                && step.ops().size() >= MIN_CACHED_STEP_OPS) {
            largeSteps.put(offset, stored);
            if (largeSteps.size() > MAX_CACHED_STEPS) {
                largeSteps.pollFirstEntry();
            }
        }
        return stored;
    }
}
