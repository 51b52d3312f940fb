package dev.untaint.core.trace;

import dev.untaint.core.history.HistoryReader;
import dev.untaint.core.history.Index;
import dev.untaint.core.history.Terms;
import dev.untaint.core.record.OpCursor;
import dev.untaint.core.record.RecordView;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.repair.MemberBatch;
import dev.untaint.core.repair.Selector;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/**
 * Finds the requests that match the selector, through the index of its most selective component. A child request that
 * has no step yet is found through the step that sent it. Only the tracer's thread calls it.
 *
 * <p>No index leads from an undone request to the one that replaces it. Both have the same principal, so a search by
 * request id goes on with the principals of the undone requests that it has found.
 */
final class MarkedSearch {
    private static final int MAX_PAGE_RECORDS = 4_096;

    private final TraceContext context;
    private final HistoryReader reader;
    private final Index index;

    /** The selector's terms for {@link #index}, followed by {@link #undonePrincipalTerms}. */
    private final LongArrayList terms;

    private final LongOpenHashSet undonePrincipalTerms = new LongOpenHashSet();

    /** Empty if a request of any principal may match. */
    private final byte[][] principals;

    private final Candidates marked = new Candidates();
    private final LongArrayList offsets = new LongArrayList();
    private int termIndex;
    private long nextOffset;

    MarkedSearch(TraceContext context) {
        this.context = context;
        this.reader = context.history.createReader();
        Selector selector = context.job.selector();
        List<String> names = context.job.listPrincipals();
        principals = names.stream()
                .map(name -> name.getBytes(StandardCharsets.UTF_8))
                .toArray(byte[][]::new);
        if (selector.requestIds() != null) {
            index = Index.REQUEST;
            terms = LongArrayList.toList(Arrays.stream(selector.requestIds()).map(Terms::ofRequest));
        } else if (selector.traceIds() != null) {
            index = Index.TRACE;
            terms = LongArrayList.toList(selector.traceIds().stream().mapToLong(Terms::ofTrace));
        } else {
            index = Index.PRINCIPAL;
            terms = LongArrayList.toList(names.stream().mapToLong(Terms::ofPrincipal));
        }
        termIndex = context.job.frozen() ? terms.size() : 0;
    }

    boolean isComplete() {
        return termIndex == terms.size();
    }

    /** Searches the next page of the history before the end offset. Returns the work done. */
    long searchPage() {
        long firstOffset =
                context.history.findFirstOffset(context.job.selector().fromMillis());
        long work = 0;
        while (!isComplete() && work < MAX_PAGE_RECORDS) {
            long fromOffset = Math.max(firstOffset, nextOffset);
            offsets.clear();
            Index searchedIndex = termIndex < terms.size() - undonePrincipalTerms.size() ? index : Index.PRINCIPAL;
            reader.findOffsets(
                    searchedIndex,
                    terms.getLong(termIndex),
                    false,
                    fromOffset,
                    context.endOffset,
                    MAX_PAGE_RECORDS,
                    offsets);
            for (int element = 0; element < offsets.size(); element++) {
                RecordView record = reader.read(offsets.getLong(element));
                if (record != null && record.isStep()) {
                    checkStep(record, offsets.getLong(element));
                }
            }
            boolean hasMore = offsets.size() == MAX_PAGE_RECORDS;
            nextOffset = hasMore ? offsets.getLong(MAX_PAGE_RECORDS - 1) + 1 : 0;
            termIndex += hasMore ? 0 : 1;
            work += 2L * offsets.size() + 1;
        }
        addMembers();
        return work;
    }

    /** Notes the step's request and its children, if they match. It may move the step's cursor. */
    void checkStep(RecordView step, long offset) {
        // Children have their sender's principal.
        if (context.job.frozen() || !hasSelectedPrincipal(step)) {
            return;
        }
        RequestInfo request = step.decodeRequest();
        if (context.job.marks(request)) {
            mark(request.id(), request.principal(), offset);
        }
        for (OpCursor op = step.rewindOps(); op.next(); ) {
            if (op.getKind() == OpCursor.Kind.SEND && context.matchesChild(request, op.getCreatedId())) {
                mark(op.getCreatedId(), request.principal(), offset);
            }
        }
    }

    /** Adds the requests that {@link #checkStep} has noted to the closure. */
    void addMembers() {
        context.members.addFound(marked);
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
                && index == Index.REQUEST
                && !isComplete()
                && undonePrincipalTerms.add(Terms.ofPrincipal(principal))) {
            terms.add(Terms.ofPrincipal(principal));
        }
    }
}
