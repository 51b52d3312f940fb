package dev.untaint.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class HostNameRefresherTest {
    private final List<String> lookups = new ArrayList<>();
    private final HostNameRefresher refresher =
            new HostNameRefresher(host -> lookups.add(host) && !host.equals("unknown"));

    @Test
    void resolvesNewAndFailedHostsInTheNextRound() {
        refresher.runRound(Set.of("first", "unknown"));
        lookups.clear();
        refresher.runRound(Set.of("first", "unknown", "added"));
        assertThat(lookups).containsExactlyInAnyOrder("unknown", "added");
    }

    @Test
    void refreshesAResolvedHostPeriodically() {
        for (int round = 0; round <= 2 * HostNameRefresher.ROUNDS_PER_REFRESH; round++) {
            refresher.runRound(Set.of("first"));
        }
        assertThat(lookups).hasSize(3);
    }
}
