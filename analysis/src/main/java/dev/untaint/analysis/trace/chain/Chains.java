package dev.untaint.analysis.trace.chain;

import dev.untaint.analysis.trace.closure.Candidates;
import dev.untaint.analysis.trace.closure.TraceContext;
import dev.untaint.model.id.Ids;
import dev.untaint.model.repair.MemberBatch;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Follows long chains without a message per link. Once the members arrive one after the other, each tracer scans its
 * records for {@linkplain DependencyScan dependencies}, and sends them to all others. Each then follows them from the
 * members. Folds still find every member, so a tracer may omit or drop any dependency.
 *
 * <p>Each hop earns a <b>credit</b> of as many bytes as can be scanned in its time, so a useless scan at most doubles
 * the time of the hops. Only the tracer's thread calls it: see journal/chains.md.
 */
public final class Chains {
    private static final long CREDIT_BYTES_PER_HOP = 128 << 10;

    /** A scan starts with this much credit, or with enough for the rest of the history. */
    private static final long MIN_CREDIT_BYTES = 32 * CREDIT_BYTES_PER_HOP;

    private static final int BYTES_PER_DEPENDENCY = 96;

    private final TraceContext context;

    /** The limit of the scan, and that of the dependencies. */
    private final long maxBytes;

    private final HopCounter hops = new HopCounter();
    private final Long2ObjectOpenHashMap<LongArrayList> readersByWriter = new Long2ObjectOpenHashMap<>(0);
    private final Candidates found = new Candidates();
    private final Candidates joining = new Candidates();

    private @Nullable DependencyScan scan;
    private boolean mayScan;
    private long oldestMemberId = Long.MAX_VALUE;
    private long countedEndOffset;
    private long creditBytes;
    private boolean isScanning;
    private long dependencyCount;
    private long foundCount;

    public Chains(TraceContext context, long maxBytes) {
        this.context = context;
        this.maxBytes = maxBytes;
        // A containment's closure has other rules.
        mayScan = !context.job.frozen() && context.job.scope() == null;
    }

    /** Counts the hops of new members. Those of different rounds make no chain. */
    public void countHops(MemberBatch batch, boolean isReceived) {
        if (countedEndOffset != context.endOffset) {
            countedEndOffset = context.endOffset;
            hops.clear();
            creditBytes = 0;
        }
        int hopCount = mayScan ? hops.addBatch(batch, isReceived) : 0;
        if (hopCount > 0 && oldestMemberId != Long.MAX_VALUE) {
            creditBytes += hopCount * CREDIT_BYTES_PER_HOP;
            long remainingBytes = context.endOffset - (scan == null ? findFirstOffset() : scan.getNextOffset());
            isScanning = remainingBytes > 0 && creditBytes >= Math.min(remainingBytes, MIN_CREDIT_BYTES);
        }
    }

    /** Returns whether {@link #scanPage} has work. */
    public boolean isScanning() {
        return isScanning;
    }

    /** Requires a complete search for the marked requests. Returns the work done. */
    public long scanPage() {
        DependencyScan current = scan;
        if (current == null) {
            long fromOffset = findFirstOffset();
            // Expiry hides earlier values, and an earlier repair has made recorded ones obsolete.
            if (fromOffset < Math.max(context.history.getStartOffset(), context.earlierClosures.getEndOffset())) {
                endScan();
                return 1;
            }
            current = new DependencyScan(context, Ids.getTimeMillis(oldestMemberId), fromOffset);
            scan = current;
        }
        long fromOffset = current.getNextOffset();
        Candidates page = new Candidates();
        long work = current.scanPage(context.endOffset, maxBytes, page);
        creditBytes -= current.getNextOffset() - fromOffset;
        isScanning = creditBytes > 0 && current.getNextOffset() < context.endOffset;
        foundCount += page.size();
        if (current.getAllocatedBytes() > maxBytes
                || foundCount * context.topology.getGroupCount() > maxBytes / BYTES_PER_DEPENDENCY) {
            endScan();
            return work;
        }
        for (MemberBatch batch : page.drainBatches()) {
            addDependencies(batch);
            for (int index = 0; index < batch.size(); index++) {
                found.add(batch.getId(index), batch.getCause(index));
            }
        }
        return work;
    }

    /** Adds the readers whose writers are members to the closure, and keeps the others. */
    public void addDependencies(MemberBatch batch) {
        for (int index = 0; index < batch.size(); index++) {
            long writerId = MemberBatch.decodeWriter(batch.getCause(index));
            if (context.members.contains(writerId)) {
                joining.add(batch.getId(index), writerId);
            } else if (dependencyCount < maxBytes / BYTES_PER_DEPENDENCY) {
                dependencyCount++;
                readersByWriter
                        .computeIfAbsent(writerId, _ -> new LongArrayList(1))
                        .add(batch.getId(index));
            }
        }
        followDependencies();
    }

    /** Takes new members in increasing order, and adds all requests that depend on them to the closure. */
    public void onMembersAdded(long[] sortedIds) {
        oldestMemberId = Math.min(oldestMemberId, sortedIds[0]);
        for (int index = 0; index < sortedIds.length && !readersByWriter.isEmpty(); index++) {
            collectReaders(sortedIds[index]);
        }
        followDependencies();
    }

    /** Returns the dependencies that this tracer has found since the last call. */
    public List<MemberBatch> drainFound() {
        return found.drainBatches().stream().map(context.members::retainBatch).toList();
    }

    /** Frees all memory, and scans no more. */
    public void dropCaches() {
        endScan();
        readersByWriter.clear();
        readersByWriter.trim();
        dependencyCount = 0;
    }

    public long getAllocatedBytes() {
        return dependencyCount * BYTES_PER_DEPENDENCY + (scan == null ? 0 : scan.getAllocatedBytes());
    }

    private void followDependencies() {
        for (int index = 0; index < joining.size(); index++) {
            collectReaders(joining.getId(index));
        }
        context.members.addFound(joining);
    }

    private void collectReaders(long writerId) {
        LongArrayList readerIds = readersByWriter.remove(writerId);
        if (readerIds != null) {
            dependencyCount -= readerIds.size();
            readerIds.forEach((long readerId) -> joining.add(readerId, writerId));
        }
    }

    private long findFirstOffset() {
        return context.history.findFirstOffset(Ids.getTimeMillis(oldestMemberId));
    }

    private void endScan() {
        scan = null;
        mayScan = false;
        isScanning = false;
    }
}
