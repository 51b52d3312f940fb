package dev.untaint.analysis.trace;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.trace.closure.PhaseLimits;
import dev.untaint.analysis.trace.closure.TraceJob;
import dev.untaint.analysis.trace.closure.TraceOutput;
import dev.untaint.analysis.trace.closure.Workers;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Traces arbitrary requests at the end of a history and discards the results, so that the JVM compiles the tracer, with
 * the profile of this history, before the first repair needs it. It only reads, and runs on the calling thread. One
 * thread at a time calls it.
 */
public final class WarmUpTrace {
    /** The size of the slices that it samples. With less history, a repair is over before compiling would pay. */
    public static final long HISTORY_BYTES = 64 << 20;

    /** The slices are spread over this much history, because only older runs have long timelines and direct reads. */
    private static final long MAX_SPAN_BYTES = 1 << 30;

    private static final int SLICE_COUNT = 8;

    /** Each slice is traced once for this much history, since a larger repair gains more from complete compilation. */
    private static final long HISTORY_BYTES_PER_REPETITION = 2L << 30;

    private static final int MAX_REPETITION_COUNT = 5;
    private static final int MEMBERS_PER_ROUND = 8_192;
    private static final int MARKED_PER_ROUND = 256;
    /** Each round ends with a scan of this fraction of the part, as in a repair's later rounds. */
    private static final int TAIL_DIVISOR = 256;

    private final History history;
    private final Topology topology;
    private final List<Closure> closures;
    private final List<Integer> shardIds;
    private final long maxBytes;
    private final long endOffset;
    private final long spanBytes;
    private final long rangeBytes;
    private final int maxRoundCount;

    private final List<Closure> samples = new ArrayList<>();
    private @Nullable Tracer tracer;
    private List<MemberBatch> members = List.of();
    private long roundEndOffset;
    private int roundCount;

    /** {@code closures} are the committed repairs. Each round ends early if it needs more than {@code maxBytes}. */
    public WarmUpTrace(History history, Topology topology, List<Closure> closures, long maxBytes) {
        this.history = history;
        this.topology = topology;
        this.closures = List.copyOf(closures);
        this.maxBytes = maxBytes;
        shardIds = topology.getShards().stream().map(ShardInfo::id).toList();
        endOffset = history.getEndOffset();
        spanBytes = Math.min(MAX_SPAN_BYTES, endOffset - history.getStartOffset());
        rangeBytes = Math.min(HISTORY_BYTES, spanBytes);
        long repetitionCount = (endOffset - history.getStartOffset()) / HISTORY_BYTES_PER_REPETITION;
        maxRoundCount = SLICE_COUNT * Math.clamp(repetitionCount, 1, MAX_REPETITION_COUNT);
    }

    /** Does a bounded amount of work, and returns whether any is left. */
    public boolean advance() {
        if (tracer == null) {
            tracer = createTracer();
            return true;
        }
        TraceOutput output = tracer.advance(new TraceInput(roundEndOffset, 0, members, List.of(), shardIds));
        members = List.of();
        boolean isSettled = output.idle() && output.unsentFeeds().isEmpty();
        if (!output.refusal().isEmpty() || (isSettled && roundEndOffset == endOffset)) {
            tracer = null;
            return roundCount < maxRoundCount;
        }
        roundEndOffset = isSettled ? endOffset : roundEndOffset;
        return true;
    }

    /** Returns the requests that the rounds have started from, as if each set were a closure. */
    public List<Closure> listSamples() {
        return List.copyOf(samples);
    }

    private Tracer createTracer() {
        long fromOffset = endOffset - spanBytes + spanBytes / SLICE_COUNT * (roundCount++ % SLICE_COUNT);
        long[] requestIds = sampleRequestIds(fromOffset);
        long[] markedIds = Arrays.copyOf(requestIds, Math.min(requestIds.length, MARKED_PER_ROUND));
        members = List.of(new MemberBatch(requestIds, requestIds));
        roundEndOffset = endOffset - rangeBytes / TAIL_DIVISOR;
        var job = new TraceJob(
                new Selector(null, 0, Long.MAX_VALUE, markedIds, null),
                closures.isEmpty() ? 1 : closures.getLast().epoch() + 1,
                closures,
                0,
                4L * MEMBERS_PER_ROUND,
                false);
        if (requestIds.length > 0) {
            samples.add(new Closure(0, job.epoch(), job.selector(), members, fromOffset, endOffset));
        }
        return new Tracer(
                job,
                history,
                topology,
                new Workers(null),
                new MemoryBudget(maxBytes).createReservation(),
                new PhaseLimits(maxBytes, 1));
    }

    /** Returns every second request, sorted, so that folds see both members and survivors. */
    private long[] sampleRequestIds(long fromOffset) {
        LongLinkedOpenHashSet requestIds = new LongLinkedOpenHashSet();
        history.scan(fromOffset, Math.min(endOffset, fromOffset + rangeBytes / SLICE_COUNT), stored -> {
            if (stored.record() instanceof StreamRecord.Step step) {
                requestIds.add(step.request().id());
            }
            return requestIds.size() < 2 * MEMBERS_PER_ROUND;
        });
        long[] all = requestIds.toLongArray();
        return IntStream.range(0, all.length / 2)
                .mapToLong(index -> all[2 * index])
                .sorted()
                .toArray();
    }
}
