package dev.untaint.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The limiter in front of a queue that completes 10 requests per millisecond, under open-loop load. */
class ConcurrencyLimiterTest {
    private static final int CAPACITY = 10;

    private final ConcurrencyLimiter limiter = new ConcurrencyLimiter();
    private final ArrayDeque<Long> queue = new ArrayDeque<>();
    private long nowMillis;
    private long serviceMillis = 5;

    private record Totals(long refusedCount, long timelyCount, int maxQueueLength) {}

    @Test
    void overloadKeepsGoodputAndBoundsTheQueue() {
        runLoad(1_000, 6, CAPACITY);
        runLoad(4_000, 3 * CAPACITY, CAPACITY);
        Totals overload = runLoad(10_000, 3 * CAPACITY, CAPACITY);
        assertThat(overload.timelyCount()).isGreaterThan(9_500L * CAPACITY);
        assertThat(overload.maxQueueLength()).isLessThan(400 * CAPACITY);

        runLoad(1_000, 6, CAPACITY);
        assertThat(runLoad(3_000, 6, CAPACITY).refusedCount()).isZero();
        assertThat(runLoad(2_000, 6, 0).refusedCount()).isZero();
    }

    @Test
    void handlerWithAHigherTargetLatencyDoesNotStarveAnother() {
        record Request(int handler, long startMillis) {}
        List<ConcurrencyLimiter> limiters = List.of(limiter, new ConcurrencyLimiter());
        long[] logWaitMillis = {0, 130};
        long[] completedCounts = new long[2];
        ArrayDeque<Request> requests = new ArrayDeque<>();
        for (nowMillis = 1; nowMillis <= 20_000; nowMillis++) {
            for (int index = 0; index < (nowMillis < 1_000 ? 6 : 3 * CAPACITY); index++) {
                if (limiters.get(index % 2).tryAcquire()) {
                    requests.add(new Request(index % 2, nowMillis));
                }
            }
            for (int index = 0; index < CAPACITY && !requests.isEmpty(); index++) {
                Request request = requests.remove();
                long latencyMillis = nowMillis - request.startMillis() + logWaitMillis[request.handler()];
                limiters.get(request.handler()).release(latencyMillis, false);
                completedCounts[request.handler()] += nowMillis > 10_000 ? 1 : 0;
            }
            if (nowMillis % ConcurrencyLimiter.WINDOW_MILLIS == 0) {
                ConcurrencyLimiter.endWindows(limiters, nowMillis);
            }
        }
        assertThat(completedCounts[0]).isGreaterThan(3_500L * CAPACITY);
        assertThat(completedCounts[1]).isGreaterThan(3_500L * CAPACITY);
    }

    /** The first requests complete after 1.5 s, at a tenth of the later capacity. */
    @Test
    void coldStartUnderOverloadReachesALowLatency() {
        runLoad(1_500, CAPACITY, 0);
        runLoad(8_000, CAPACITY, 1);
        runLoad(12_000, 3 * CAPACITY, CAPACITY);

        assertThat(runLoad(10_000, 3 * CAPACITY, CAPACITY).timelyCount()).isGreaterThan(9_500L * CAPACITY);
    }

    @Test
    void overloadedHandlerThatIsSlowByNatureKeepsItsGoodput() {
        serviceMillis = 700;
        runLoad(3_000, 1, CAPACITY);
        runLoad(40_000, 3 * CAPACITY, CAPACITY);

        assertThat(30_000L * 3 * CAPACITY
                        - runLoad(30_000, 3 * CAPACITY, CAPACITY).refusedCount())
                .isGreaterThan(24_000L * CAPACITY);
    }

    @Test
    void stallAtNormalLoadRefusesNothing() {
        for (int stallMillis : new int[] {250, 2_000}) {
            runLoad(1_000, 8, CAPACITY);
            assertThat(runLoad(stallMillis, 8, 0).refusedCount()).isZero();
            assertThat(runLoad(10_000, 8, CAPACITY).refusedCount()).isZero();
        }
    }

    @Test
    void fenceAndSlowRecoveryRefuseNothingUnderAnEarlierLimit() {
        runLoad(1_000, 8, CAPACITY);
        assertThat(runLoad(1_500, 8, CAPACITY / 2).refusedCount()).isPositive();
        runLoad(1_000, 8, CAPACITY);

        limiter.tolerateBacklog(nowMillis + 1_150);
        assertThat(runLoad(150, 8, 0).refusedCount()).isZero();
        assertThat(runLoad(500, 8, CAPACITY / 2).refusedCount()).isZero();
        assertThat(runLoad(3_000, 8, 2 * CAPACITY).refusedCount()).isZero();
    }

    @Test
    void overloadStaysBoundedDuringAFence() {
        runLoad(1_000, 6, CAPACITY);
        runLoad(4_000, 3 * CAPACITY, CAPACITY);

        limiter.tolerateBacklog(nowMillis + 1_000);
        assertThat(runLoad(1_000, 3 * CAPACITY, CAPACITY).maxQueueLength()).isLessThan(1_000 * CAPACITY);
        runLoad(2_000, 3 * CAPACITY, CAPACITY);
        assertThat(runLoad(1_000, 3 * CAPACITY, CAPACITY).maxQueueLength()).isLessThan(400 * CAPACITY);
    }

    @Test
    void handlerThatIsSlowByNatureIsNotThrottled() {
        serviceMillis = 700;
        for (int rate = 1; rate < CAPACITY; rate++) {
            assertThat(runLoad(2_000, rate, CAPACITY).refusedCount()).isZero();
        }
    }

    @Test
    void saturatedEventLoopIsOverloadEvenIfNothingCompletes() {
        runLoad(1_000, 6, CAPACITY);
        for (int turn = 0; turn < 2; turn++) {
            assertThat(IntStream.range(0, 1_000).allMatch(_ -> limiter.tryAcquire()))
                    .isTrue();
            nowMillis += 500;
            ConcurrencyLimiter.endWindows(List.of(limiter), nowMillis);
        }
        assertThat(limiter.tryAcquire()).isFalse();
    }

    @Test
    void limitIsLiftedWhileSleepingRequestsExceedIt() {
        for (int index = 0; index < 200; index++) {
            assertThat(limiter.tryAcquire()).isTrue();
        }
        limiter.release(1, true);
        ConcurrencyLimiter.endWindows(List.of(limiter), nowMillis);
        assertThat(runLoad(1_000, 1, CAPACITY).refusedCount()).isPositive();
        runLoad(1_500, 1, CAPACITY);
        assertThat(runLoad(1_000, 1, CAPACITY).refusedCount()).isZero();
    }

    @Test
    void downstreamSaturationLowersTheLimitAtOnce() {
        assertThat(limiter.tryAcquire()).isTrue();
        limiter.release(1, true);
        ConcurrencyLimiter.endWindows(List.of(limiter), 0);
        assertThat(IntStream.range(0, 100).filter(_ -> limiter.tryAcquire())).hasSize(32);
    }

    private Totals runLoad(int durationMillis, int offeredPerMillisecond, int capacity) {
        long refusedCount = 0;
        long timelyCount = 0;
        int maxQueueLength = 0;
        for (int elapsed = 0; elapsed < durationMillis; elapsed++) {
            nowMillis++;
            for (int index = 0; index < offeredPerMillisecond; index++) {
                refusedCount += limiter.tryAcquire() && queue.add(nowMillis) ? 0 : 1;
            }
            for (int index = 0;
                    index < capacity && !queue.isEmpty() && queue.element() + serviceMillis <= nowMillis;
                    index++) {
                long latencyMillis = nowMillis - queue.remove();
                limiter.release(latencyMillis, false);
                timelyCount += latencyMillis <= 1_000 ? 1 : 0;
            }
            maxQueueLength = Math.max(maxQueueLength, queue.size());
            if (nowMillis % ConcurrencyLimiter.WINDOW_MILLIS == 0) {
                ConcurrencyLimiter.endWindows(List.of(limiter), nowMillis);
            }
            if (nowMillis % ConcurrencyLimiter.PROBE_INTERVAL_MILLIS == 0) {
                limiter.probeBaseline();
            }
        }
        return new Totals(refusedCount, timelyCount, maxQueueLength);
    }
}
