package dev.untaint.model.id;

/** Orders and identifies what a leader issues: directives, trace runs, attempts and feeds. */
public record Stamp(long term, long sequence) implements Comparable<Stamp> {
    public static final Stamp ZERO = new Stamp(0, 0);

    /** Returns the fence of a group that resumes after an accepted loss. No attempt has the sequence 0. */
    public static Stamp createResumptionFence(long term) {
        return new Stamp(term, 0);
    }

    public boolean isResumptionFence() {
        return sequence == 0;
    }

    /** Returns the fence of one slow shard ahead of an attempt. No other stamp has a negative sequence. */
    public Stamp toEarlyFence() {
        return new Stamp(term, -sequence);
    }

    public boolean isEarlyFence() {
        return sequence < 0;
    }

    public Stamp next() {
        return new Stamp(term, sequence + 1);
    }

    public boolean isAfter(Stamp other) {
        return compareTo(other) > 0;
    }

    @Override
    public int compareTo(Stamp other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(sequence, other.sequence);
    }
}
