package dev.untaint.core.shard.call;

import dev.untaint.core.history.Terms;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.OrderedRead;
import dev.untaint.core.record.OrderedWrite;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.resubmission.KeyWrites;
import dev.untaint.core.resubmission.TreeReads;
import java.util.List;
import java.util.stream.Stream;

/** Orders one step of a resubmitted request in the races between a read and a write that its first run had. */
final class ReadOrder {
    private final WriteGuards guards;
    private final Rerun rerun;
    private final long stepSite;
    private final List<OrderedRead> ownReads;
    /** Only those to fields with ordered reads. */
    private final List<OrderedWrite> ownWrites;
    /** The reads of other steps that preceded a write of this step. */
    private final List<OrderedRead> previousReads;

    ReadOrder(WriteGuards guards, Rerun rerun, long stepSite, List<OrderedWrite> orderedWrites) {
        this.guards = guards;
        this.rerun = rerun;
        this.stepSite = stepSite;
        ownReads = rerun.orderedReads().stream()
                .filter(read -> read.stepSite() == stepSite)
                .toList();
        ownWrites = orderedWrites.stream()
                .filter(write -> rerun.orderedReads().stream().anyMatch(read -> read.term() == write.term()))
                .toList();
        previousReads = rerun.orderedReads().stream()
                .filter(read -> ownWrites.stream()
                        .anyMatch(write -> write.term() == read.term() && write.position() == read.nextPosition()))
                .filter(read -> !hasWrite(read.stepSite(), read.term()))
                .toList();
    }

    /** A step that also wrote the field {@code term} is ordered by that write, which a restarted shard still knows. */
    private boolean hasWrite(long site, long term) {
        return rerun.orderedWrites().stream().anyMatch(write -> write.stepSite() == site && write.term() == term);
    }

    /** Returns whether a read of the key has raced with a write in the first run. */
    static boolean hasRace(Rerun rerun, String service, String key) {
        long keyTerm = Terms.ofKey(service, key);
        return rerun.orderedReads().stream().anyMatch(read -> read.keyTerm() == keyTerm);
    }

    /** Returns whether the writes before the step's reads, and the reads before its writes, have been repeated. */
    boolean hasPredecessors(KeyWrites keyWrites) {
        return ownReads.stream().allMatch(read -> hasRepeatedWrite(keyWrites, read.term(), read.previousPosition()))
                && ownWrites.stream()
                        .allMatch(write -> hasRepeatedWrite(keyWrites, write.term(), write.previousPosition()))
                && previousReads.stream().allMatch(read -> guards.hasRepeatedStep(rerun, read.stepSite()));
    }

    /**
     * {@code keyWrites} is durable, but has only the last position of each kind, which may be that of another tree's
     * commuting write.
     */
    private boolean hasRepeatedWrite(KeyWrites keyWrites, long term, long position) {
        return position == 0 || streamWritesFrom(term, position).anyMatch(write -> isRepeated(keyWrites, write));
    }

    private boolean isRepeated(KeyWrites keyWrites, OrderedWrite write) {
        return keyWrites.isLastRestoredWrite(write) || guards.hasRepeatedStep(rerun, write.stepSite());
    }

    /** Returns whether {@code op} reads a field with a race that the step did not access in the first run. */
    boolean hasUnknownOrder(long keyTerm, Op op) {
        return rerun.orderedReads().size() < TreeReads.MAX_ORDERED_READS
                && TreeReads.findReadTerm(keyTerm, op).stream()
                        .anyMatch(term -> rerun.orderedReads().stream()
                                .filter(read -> read.term() == term || read.keyTerm() == term)
                                .anyMatch(read -> !hasAccess(read.term())));
    }

    /** Returns whether {@code op} repeats a read after a write that followed it. Only the next write waits for it. */
    boolean followsLaterWrite(KeyWrites keyWrites, long keyTerm, Op op) {
        return TreeReads.findReadTerm(keyTerm, op).stream()
                .anyMatch(term -> ownReads.stream()
                        .filter(read -> read.nextPosition() > 0 && (read.term() == term || read.keyTerm() == term))
                        .anyMatch(read -> hasRepeatedLaterWrite(keyWrites, read)));
    }

    /** The next write lists itself if it precedes the read. */
    private boolean hasRepeatedLaterWrite(KeyWrites keyWrites, OrderedRead read) {
        return streamWritesFrom(read.term(), read.nextPosition())
                        .filter(write -> isRepeated(keyWrites, write))
                        .mapToLong(OrderedWrite::position)
                        .min()
                        .orElse(0)
                > read.nextPosition();
    }

    private Stream<OrderedWrite> streamWritesFrom(long term, long position) {
        return rerun.orderedWrites().stream().filter(write -> write.term() == term && write.position() >= position);
    }

    private boolean hasAccess(long term) {
        return ownReads.stream().anyMatch(read -> read.term() == term) || hasWrite(stepSite, term);
    }

    void onStepEnded() {
        if (!ownReads.isEmpty() || !ownWrites.isEmpty()) {
            guards.addRepeatedStep(rerun, stepSite);
        }
    }
}
