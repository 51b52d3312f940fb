package dev.untaint.protocol.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.protocol.environment.Clock;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The holder is candidate 0 of three. */
class HealthJudgeTest implements Clock {
    private static final long[] CUT_OFF = {HealthJudge.NO_RESPONSE, 0, 0};

    private long nowMillis;
    private final LoopMonitor loop = new LoopMonitor(this);
    private final HealthJudge judge = new HealthJudge(HealthJudge.Role.LOG_LEADER, 3, 0, loop);

    @Test
    void similarDelaysNeverGiveAVerdict() {
        var random = new SplittableRandom(1);
        for (int round = 0; round < 200; round++) {
            long minMillis = random.nextLong(1, 5_000);
            int weight = random.nextBoolean() ? HealthJudge.ESSENTIAL : 1;
            long[] delaysMillis = random.longs(3, minMillis, 4 * minMillis).toArray();

            assertThat(findVerdictMillis(() -> addObservation(1, weight, delaysMillis)))
                    .isEmpty();
        }
    }

    @Test
    void minorityWaitsLongerThanAMajority() {
        assertThat(findVerdictMillis(() -> addObservation(1, 1, CUT_OFF))).hasValue(1_050);
        judge.clearObservations();

        assertThat(findVerdictMillis(() -> {
                    addObservation(1, 1, CUT_OFF);
                    judge.recordServed(2, 2, nowMillis);
                }))
                .hasValue(3_050);
    }

    @Test
    void keepsTheHolderIfEachAlternativeCutsOffAsManyObservers() {
        assertThat(findVerdictMillis(() -> {
                    addObservation(1, 1, CUT_OFF);
                    addObservation(2, 1, 0, HealthJudge.NO_RESPONSE, HealthJudge.NO_RESPONSE);
                }))
                .isEmpty();
    }

    @Test
    void holderWithALateLoopYieldsOnlyForASilenceThatNeverEnds() {
        Runnable delayTick = () -> {
            nowMillis += LoopMonitor.TICK_MILLIS;
            loop.onTick(nowMillis);
        };
        assertThat(findVerdictMillis(() -> {
                    delayTick.run();
                    addObservation(1, 1, nowMillis % 5_000 == 0 ? new long[3] : CUT_OFF);
                }))
                .isEmpty();
        judge.clearObservations();

        assertThat(findVerdictMillis(() -> {
                    delayTick.run();
                    addObservation(1, 1, CUT_OFF);
                }))
                .hasValue(16_000);
    }

    @Test
    void eachMoveDoublesTheTimeBeforeTheNext() {
        judge.recordMove(nowMillis);
        assertThat(findVerdictMillis(() -> addObservation(1, 1, CUT_OFF))).hasValue(5_000);

        judge.recordMove(nowMillis);
        assertThat(findVerdictMillis(() -> addObservation(1, 1, CUT_OFF))).hasValue(10_000);
    }

    private void addObservation(int observerId, int weight, long... delaysMillis) {
        judge.addObservation(
                observerId, new HealthJudge.Observation(observerId, weight, delaysMillis, nowMillis + 100));
    }

    /** Repeats {@code observations} at each tick, for at most 20 s. */
    private OptionalLong findVerdictMillis(Runnable observations) {
        long startMillis = nowMillis;
        while (nowMillis - startMillis < 20_000) {
            nowMillis += LoopMonitor.TICK_MILLIS;
            observations.run();
            if (!judge.selectSuccessors(nowMillis).isEmpty()) {
                return OptionalLong.of(nowMillis - startMillis);
            }
        }
        return OptionalLong.empty();
    }

    @Override
    public long getMonotonicMillis() {
        return nowMillis;
    }

    @Override
    public long getWallMillis() {
        return nowMillis;
    }

    @Override
    public void schedule(long delayMillis, Runnable task) {
        throw new UnsupportedOperationException("the judge has no timers");
    }
}
