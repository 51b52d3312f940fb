package dev.untaint.benchmarks.generation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StreamBalancerTest {
    @Test
    void streamAboveTheMeanLoadGetsAGroupOfItsOwn() {
        int[] groups = {0, 1, 2, 0, 1, 2, 0, 1, 2};
        StreamBalancer.moveStreams(new long[] {50, 10, 10, 10, 10, 10, 10, 10, 10}, groups, 3);
        assertThat(groups).containsExactly(0, 1, 2, 1, 1, 2, 2, 1, 2);
    }

    @Test
    void nearlyEvenGroupsKeepTheirStreams() {
        int[] groups = {0, 1, 0, 1};
        StreamBalancer.moveStreams(new long[] {104, 100, 1, 1}, groups, 2);
        assertThat(groups).containsExactly(0, 1, 0, 1);
    }
}
