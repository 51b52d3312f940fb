package dev.untaint.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class CpuShortageTest {
    private long nowNanos;
    private double headroom;
    private int sampleCount;

    private final CpuShortage shortage = new CpuShortage(
            () -> {
                sampleCount++;
                return headroom;
            },
            () -> nowNanos);

    @Test
    void followsTheHeadroomWithinASecond() {
        assertThat(shortage.measure()).isOne();
        assertThat(measureForOneSecond(0.6)).isZero();
        // Five samples leave 1/32 of the step of 0.4, which is 0.06 of the range.
        assertThat(measureForOneSecond(0.2)).isCloseTo(0.44, within(0.01));
        assertThat(measureForOneSecond(0.05)).isOne();
        assertThat(sampleCount).isEqualTo(15);
    }

    @Test
    void batchingAssumesAShortageByDefault() {
        assertThat(CpuShortage.getInstance()).isNotSameAs(CpuShortage.getMeasuredInstance());
        assertThat(CpuShortage.getInstance().measure()).isOne();
    }

    private double measureForOneSecond(double nextHeadroom) {
        headroom = nextHeadroom;
        for (int millis = 0; millis < 1_000; millis++) {
            nowNanos += 1_000_000;
            shortage.measure();
        }
        return shortage.measure();
    }
}
