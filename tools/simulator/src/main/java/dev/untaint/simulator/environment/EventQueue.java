package dev.untaint.simulator.environment;

import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Simulated time, and the only source of randomness. Events run on the calling thread in order of time, and then of
 * creation, so the seed determines the whole run.
 */
public final class EventQueue {
    public static final long MICROS_PER_MILLI = 1_000;

    /** More events than this at one instant mean that a state machine spins. */
    private static final int MAX_EVENTS_PER_INSTANT = 1_000_000;

    private record Event(long timeMicros, long sequence, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return timeMicros != other.timeMicros
                    ? Long.compare(timeMicros, other.timeMicros)
                    : Long.compare(sequence, other.sequence);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final RandomGenerator random;
    private final @Nullable Consumer<String> transcript;
    private long nowMicros;
    private long sequence;
    private int instantEventCount;

    /** {@code transcript} receives one line per message, fault and response, or is null. */
    private final long seed;

    public EventQueue(long seed, @Nullable Consumer<String> transcript) {
        this.seed = seed;
        this.random = new SplittableRandom(seed);
        this.transcript = transcript;
    }

    public long getSeed() {
        return seed;
    }

    public RandomGenerator getRandom() {
        return random;
    }

    public boolean drawBoolean(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    public <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** Draws log-uniformly, so that each order of magnitude is equally likely. */
    public long drawMicros(double minMillis, double maxMillis) {
        return (long) (MICROS_PER_MILLI * minMillis * StrictMath.pow(maxMillis / minMillis, random.nextDouble()));
    }

    public long getMicros() {
        return nowMicros;
    }

    public long getMillis() {
        return nowMicros / MICROS_PER_MILLI;
    }

    /** Returns a logical time that orders everything that happens, also within one event. */
    public long createTimestamp() {
        return ++sequence;
    }

    public void schedule(long delayMicros, Runnable action) {
        events.add(new Event(nowMicros + delayMicros, ++sequence, action));
    }

    public void runFor(long durationMillis) {
        runUntil(() -> false, durationMillis);
    }

    /** Runs events until {@code condition} holds, and returns false if {@code timeoutMillis} pass first. */
    public boolean runUntil(BooleanSupplier condition, long timeoutMillis) {
        long deadlineMicros = nowMicros + timeoutMillis * MICROS_PER_MILLI;
        while (!condition.getAsBoolean()) {
            Event event = events.peek();
            if (event == null || event.timeMicros > deadlineMicros) {
                nowMicros = deadlineMicros;
                return false;
            }
            instantEventCount = event.timeMicros == nowMicros ? instantEventCount + 1 : 0;
            if (instantEventCount > MAX_EVENTS_PER_INSTANT) {
                throw new IllegalStateException("livelock: time does not advance beyond " + nowMicros + " us");
            }
            nowMicros = event.timeMicros;
            events.remove().action.run();
        }
        return true;
    }

    public void log(Supplier<String> line) {
        if (transcript != null) {
            // An array prints its identity hash, which would differ between two runs of a seed.
            String text = line.get().replaceAll("\\[[BJ]@\\p{XDigit}+", "[...]");
            transcript.accept(String.format(Locale.ROOT, "%10.3f %s", (double) nowMicros / MICROS_PER_MILLI, text));
        }
    }
}
