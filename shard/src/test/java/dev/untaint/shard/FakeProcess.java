package dev.untaint.shard;

import dev.untaint.model.id.Ids;
import dev.untaint.protocol.environment.Background;
import dev.untaint.protocol.environment.Clock;
import dev.untaint.protocol.environment.Network;
import dev.untaint.protocol.message.Message;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A clock, a network and background threads that a test drives by hand. */
final class FakeProcess implements Clock, Network, Background {
    static final long START_MILLIS = Ids.START_MILLIS + 1_000_000;

    record Sent(int nodeId, Message message) {}

    private record Timer(long dueMillis, long sequence, Runnable task) {}

    final ArrayDeque<Sent> sent = new ArrayDeque<>();
    final ArrayDeque<Runnable> backgroundTasks = new ArrayDeque<>();
    long monotonicReadCount;

    private final PriorityQueue<Timer> timers =
            new PriorityQueue<>(Comparator.comparingLong(Timer::dueMillis).thenComparingLong(Timer::sequence));
    private long nowMillis;
    private long sequence;

    void advanceOneMillisecond() {
        nowMillis++;
    }

    void skipMillis(long millis) {
        nowMillis += millis;
    }

    /** Returns false if no timer is due. */
    boolean runDueTimer() {
        if (timers.isEmpty() || timers.element().dueMillis() > nowMillis) {
            return false;
        }
        timers.remove().task().run();
        return true;
    }

    void crash() {
        timers.clear();
        sent.clear();
        backgroundTasks.clear();
    }

    @Override
    public long getMonotonicMillis() {
        monotonicReadCount++;
        return nowMillis;
    }

    @Override
    public long getWallMillis() {
        return START_MILLIS + nowMillis;
    }

    @Override
    public void schedule(long delayMillis, Runnable task) {
        timers.add(new Timer(nowMillis + delayMillis, sequence++, task));
    }

    @Override
    public void send(int nodeId, Message message) {
        sent.add(new Sent(nodeId, Message.CODEC.decode(Message.CODEC.encode(message))));
    }

    @Override
    public <T> void submit(Supplier<T> task, Consumer<T> onSuccess, Consumer<RuntimeException> onFailure) {
        backgroundTasks.add(() -> {
            T result;
            try {
                result = task.get();
            } catch (RuntimeException error) {
                onFailure.accept(error);
                return;
            }
            onSuccess.accept(result);
        });
    }

    @Override
    public int getParallelism() {
        return 1;
    }

    @Override
    public void runParallel(int count, IntConsumer task) {
        IntStream.range(0, count).forEach(task);
    }
}
