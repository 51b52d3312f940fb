package dev.untaint.server.admin.format;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.repair.CommandThrottle;
import dev.untaint.model.repair.ReplayLag;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplayLagWarningsTest {
    @Test
    void namesTheLagAndEachThrottleOnce() {
        var lag = new ReplayLag(
                11_200,
                true,
                List.of(
                        new CommandThrottle("ledger", "credit", "total", true, 10, 100),
                        new CommandThrottle("order", "place", "eu-", false, 10, 100),
                        new CommandThrottle("order", "place", "eu-", false, 20, 100),
                        new CommandThrottle("order", "cancel", "", false, 10, 50)));

        assertThat(ReplayLagWarnings.listWarnings(lag))
                .containsExactly(
                        "the replay is 12 s behind the live traffic, and is not catching up",
                        "these requests are throttled until the commit, so that the replay catches up: order/cancel,"
                                + " including its untainted ones; ledger/credit on the key \"total\"; order/place on"
                                + " keys that start with \"eu-\"");
        assertThat(ReplayLagWarnings.listWarnings(ReplayLag.NONE)).isEmpty();
    }
}
