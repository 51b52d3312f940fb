package dev.untaint.analysis.trace.member;

import dev.untaint.analysis.fold.FoldState;
import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.trace.closure.Candidates;
import dev.untaint.analysis.trace.closure.MarkedChildren;
import dev.untaint.analysis.trace.closure.RetentionCheck;
import dev.untaint.analysis.trace.closure.TraceContext;
import dev.untaint.analysis.trace.closure.Workers;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.OpCursor;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Terms;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.ContainmentScope;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.selector.Inclusion;
import dev.untaint.model.selector.Match;
import dev.untaint.model.selector.RequestOrigin;
import dev.untaint.model.selector.Selector;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Finds the requests that match the selector, through the index of its most selective component. A child request that
 * has no step yet is found through the step that sent it. Only the tracer's thread calls it.
 *
 * <p>No index leads from an undone request to the one that replaces it. Both have the same principal, so a search by
 * request id goes on with the principals of the undone requests that it has found.
 */
public final class MarkedSearch {
    private static final int MAX_PAGE_RECORDS = 4_096;

    private record Lookup(Index index, long fromMillis) {}

    public final MarkedChildren markedChildren = new MarkedChildren();

    private final TraceContext context;
    private final RetentionCheck retention;
    private final HistoryReader reader;
    private final List<Closure> closures;

    /** The terms of the selector and of its inclusion, followed by {@link #undonePrincipalTerms}. */
    private final LongArrayList terms = new LongArrayList();

    /** For each element of {@link #terms}. */
    private final List<Lookup> lookups = new ArrayList<>();

    private final LongOpenHashSet undonePrincipalTerms = new LongOpenHashSet();

    /** Empty if a request of any principal may match. */
    private final byte[][] principals;

    private final Candidates marked = new Candidates();
    private final Candidates startTimes = new Candidates();
    private final LongArrayList offsets = new LongArrayList();

    /** The marked steps that write a pinned field. Several terms can lead to one step. */
    private final LongOpenHashSet pinnedWriteOffsets = new LongOpenHashSet();

    private long pinnedWriteCount;
    private boolean searchesByRequest;
    private int termIndex;
    private long nextOffset;

    public MarkedSearch(TraceContext context, RetentionCheck retention) {
        this(context, retention, context.job.earlierClosures());
    }

    /** {@code closures} are those of all committed repairs, also if {@code context} ignores them. */
    public MarkedSearch(TraceContext context, RetentionCheck retention, List<Closure> closures) {
        this.closures = closures;
        this.context = context;
        this.retention = retention;
        this.reader = context.history.createReader();
        Selector selector = context.job.selector();
        List<String> names = context.job.listPrincipals();
        Inclusion include = selector.include();
        principals = include != null
                ? new byte[0][]
                : names.stream()
                        .map(name -> name.getBytes(StandardCharsets.UTF_8))
                        .toArray(byte[][]::new);
        if (selector.requestIds() != null) {
            addRequestTerms(selector.requestIds(), selector.fromMillis());
        }
        // A delayed child may have started since the selector was resolved to ids.
        boolean matchesUnnamedIds = selector.requestIds() == null || selector.childFilter() != null;
        if (matchesUnnamedIds && selector.traceIds() != null) {
            addTraceTerms(selector.traceIds(), selector.fromMillis());
        } else if (matchesUnnamedIds) {
            addTerms(
                    new Lookup(Index.PRINCIPAL, selector.fromMillis()),
                    names.stream().mapToLong(Terms::ofPrincipal));
        }
        if (include != null) {
            addRequestTerms(include.requestIds(), 0);
            addTraceTerms(include.traceIds(), selector.defaultFromMillis());
        }
        if (context.job.scope() != null && !closures.isEmpty()) {
            addTerms(
                    new Lookup(Index.PRINCIPAL, selector.fromMillis()),
                    LongStream.of(Terms.ofPrincipal(RequestInfo.RECONCILER_PRINCIPAL)));
        }
        termIndex = context.job.frozen() ? terms.size() : 0;
    }

    /** Returns the number of the marked requests' writes to pinned fields, also of those that are removed already. */
    public long getPinnedWriteCount() {
        return pinnedWriteCount;
    }

    public boolean isComplete() {
        return termIndex == terms.size();
    }

    /** Searches the next page of the history before the end offset. Returns the work done. */
    public long searchPage() {
        return searchPage(new Workers(null));
    }

    public long searchPage(Workers workers) {
        var steps = new StepReader(context.history, reader);
        long firstMillis = Long.MIN_VALUE;
        long firstOffset = 0;
        long work = 0;
        while (!isComplete() && work < MAX_PAGE_RECORDS) {
            Lookup lookup = lookups.get(termIndex);
            if (lookup.fromMillis != firstMillis) {
                firstMillis = lookup.fromMillis;
                firstOffset = context.history.findFirstOffset(firstMillis);
            }
            long fromOffset = Math.max(firstOffset, nextOffset);
            offsets.clear();
            reader.findOffsets(
                    lookup.index,
                    terms.getLong(termIndex),
                    false,
                    fromOffset,
                    context.endOffset,
                    MAX_PAGE_RECORDS,
                    offsets);
            steps.visitSteps(offsets, workers, this::checkStepAndPins);
            boolean hasMore = offsets.size() == MAX_PAGE_RECORDS;
            nextOffset = hasMore ? offsets.getLong(MAX_PAGE_RECORDS - 1) + 1 : 0;
            termIndex += hasMore ? 0 : 1;
            work += 2L * offsets.size() + 1;
        }
        addMembers();
        return work;
    }

    /**
     * Notes the step's request and its children, if they match, and returns whether the request does. It may move the
     * step's cursor.
     */
    public boolean checkStep(int shardId, RecordView step, long offset) {
        ContainmentScope scope = context.job.scope();
        Cause cause = scope == null ? null : step.findCause();
        if (scope != null
                && cause != null
                && cause.kind() == Cause.Kind.RECONCILED
                && scope.marksReconciler(cause, closures)
                && step.decodeRequest().isReconciler()) {
            mark(step.getRequestId(), RequestInfo.RECONCILER_PRINCIPAL, offset);
        }
        // Children have their sender's principal.
        if (!mayMark(step)) {
            return false;
        }
        RequestInfo request = step.decodeRequest();
        boolean isMarked = context.job.marks(request) || isDelayedChild(shardId, step, request);
        if (isMarked) {
            mark(request.id(), request.principal(), offset);
            // An undone request does not become a member, so MemberLoader never reads its start time.
            if (searchesByRequest
                    && context.earlierClosures.findRemovalEpoch(request.id(), offset) != FoldState.SURVIVES) {
                retention.collectStartTime(step, startTimes);
            }
        }
        for (OpCursor op = step.rewindOps(); op.next(); ) {
            if (op.getKind() == OpCursor.Kind.SEND && context.matchesChild(request, op.getCreatedId())) {
                mark(op.getCreatedId(), request.principal(), offset);
                if (!isMarked) {
                    addMarkedChild(request, op, offset);
                }
            }
        }
        return isMarked;
    }

    /** Also searches the steps of a released child, which the selector may name only by the id of its hold. */
    public void addReleasedChild(long requestId) {
        if (searchesByRequest) {
            addRequestTerms(new long[] {requestId}, 0);
        }
    }

    /** Adds the requests that {@link #checkStep} has noted to the closure. */
    public void addMembers() {
        context.members.addFound(marked);
        retention.addFound(startTimes);
    }

    private void addMarkedChild(RequestInfo sender, OpCursor op, long offset) {
        RequestInfo child = sender.createChild(op.getCreatedId());
        if (context.job.scope() == null
                && context.job.selector().marksChildByRange(child)
                && context.earlierClosures.findRemovalEpoch(child.id(), offset) == FoldState.SURVIVES
                && op.decode() instanceof Op.Send send) {
            markedChildren.addChild(child, send.service(), send.handler());
        }
    }

    private boolean isDelayedChild(int shardId, RecordView record, RequestInfo request) {
        Selector selector = context.job.selector();
        return record.isChildMarker()
                && request.getTimeMillis() < selector.defaultFromMillis()
                && record.decode() instanceof StreamRecord.Step step
                && selector.matches(RequestOrigin.ofFirstStep(
                                context.topology.getShard(shardId).service(), step))
                        == Match.YES;
    }

    /** Calls {@link #checkStep}, and counts the pinned writes of a marked step. */
    public void checkStepAndPins(RecordView step, long offset, int shardId) {
        int count = checkStep(shardId, step, offset)
                ? context.pinnedFields.countWrites(context.getServiceHash(shardId), step)
                : 0;
        if (count > 0 && pinnedWriteOffsets.add(offset)) {
            pinnedWriteCount += count;
        }
    }

    /** Returns false if {@link #checkStep} ignores {@code step}, unless that has a cause. Any thread may call. */
    public boolean mayMark(RecordView step) {
        return !context.job.frozen() && hasSelectedPrincipal(step);
    }

    private boolean hasSelectedPrincipal(RecordView step) {
        for (byte[] principal : principals) {
            if (step.getPrincipal().contentEquals(principal)) {
                return true;
            }
        }
        return principals.length == 0;
    }

    private void mark(long requestId, String principal, long offset) {
        int removalEpoch = context.findRemovalEpoch(requestId, offset);
        if (removalEpoch == FoldState.SURVIVES) {
            marked.add(requestId, MemberBatch.MARKED);
        } else if (removalEpoch != FoldState.CURRENT_EPOCH
                && searchesByRequest
                && !isComplete()
                && undonePrincipalTerms.add(Terms.ofPrincipal(principal))) {
            Selector selector = context.job.selector();
            addTerms(
                    new Lookup(Index.PRINCIPAL, selector.include() == null ? selector.fromMillis() : 0),
                    LongStream.of(Terms.ofPrincipal(principal)));
        }
    }

    private void addRequestTerms(long[] requestIds, long fromMillis) {
        searchesByRequest |= requestIds.length > 0;
        addTerms(
                new Lookup(Index.REQUEST, fromMillis), Arrays.stream(requestIds).map(Terms::ofRequest));
    }

    private void addTraceTerms(List<TraceId> traceIds, long fromMillis) {
        addTerms(new Lookup(Index.TRACE, fromMillis), traceIds.stream().mapToLong(Terms::ofTrace));
    }

    private void addTerms(Lookup lookup, LongStream addedTerms) {
        addedTerms.forEachOrdered(term -> {
            terms.add(term);
            lookups.add(lookup);
        });
    }
}
