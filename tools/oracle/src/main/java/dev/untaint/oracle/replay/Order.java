package dev.untaint.oracle.replay;

/** The order of a step: every step before a cutover precedes every step after it. */
public record Order(int epoch, long timestamp) implements Comparable<Order> {
    static final Order FIRST = new Order(0, Long.MIN_VALUE);
    static final Order LAST = new Order(Integer.MAX_VALUE, 0);

    @Override
    public int compareTo(Order other) {
        return epoch != other.epoch ? Integer.compare(epoch, other.epoch) : Long.compare(timestamp, other.timestamp);
    }

    boolean isAfter(Order other) {
        return compareTo(other) > 0;
    }
}
