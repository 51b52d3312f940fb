package dev.untaint.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StallClassifierTest {
    @ParameterizedTest
    @CsvSource({
        "blocked, 0, 0, 10000",
        "spinning, 100, 100000, 10000",
        "starved, 4, 100000, 60000",
        "starved and then blocked, 4, 5000, 15000"
    })
    void loopIsHealthyOnlyWhileItLacksCpu(String name, int cpuPercent, long runMillis, long expectedEndMillis) {
        StallClassifier stall = new StallClassifier(0, 0);
        long nowMillis = 0;
        while (stall.isLoopHealthy(nowMillis, Math.min(nowMillis, runMillis) * cpuPercent * 10_000)) {
            nowMillis += 100;
        }

        assertThat(nowMillis).as(name).isEqualTo(expectedEndMillis);
    }
}
