package dev.untaint.server.admin.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.untaint.core.cluster.MemoryBudget;
import dev.untaint.server.admin.format.ApiException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class VersionedSectionTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    /** Each computation waits for one element, and returns it. */
    private final BlockingQueue<String> results = new LinkedBlockingQueue<>();

    private final ReportSection<String> section =
            new ReportSection<>(Path.of("unused"), new MemoryBudget(1 << 20), (_, _) -> results.take());
    private final VersionedSection<String> versioned = new VersionedSection<>(section, result -> "outdated " + result);

    @AfterEach
    void closeSection() {
        section.close();
    }

    @Test
    void resultOfAnAbandonedCallIsNotServedForALaterVersion() throws InterruptedException {
        assertNotReady(1);
        results.add("first");
        results.add("second");

        assertThat(versioned.getResult(2, TIMEOUT)).isEqualTo("second");
    }

    @Test
    void unchangedVersionIsComputedOnce() throws InterruptedException {
        assertNotReady(1);
        results.add("first");
        results.add("second");

        assertThat(versioned.getResult(1, TIMEOUT)).isEqualTo("first");
        assertThat(versioned.getResult(1, TIMEOUT)).isEqualTo("first");
        assertThat(versioned.getResult(2, TIMEOUT)).isEqualTo("second");
    }

    @Test
    void secondOutdatedResultIsServedAndMarked() throws InterruptedException {
        assertNotReady(1);
        results.add("first");
        while (section.isRunning()) {
            Thread.onSpinWait();
        }
        assertNotReady(2);
        results.add("second");
        results.add("third");

        assertThat(versioned.getResult(3, TIMEOUT)).isEqualTo("outdated second");
        assertThat(versioned.getResult(3, TIMEOUT)).isEqualTo("third");
    }

    private void assertNotReady(int version) {
        assertThatExceptionOfType(ApiException.class)
                .isThrownBy(() -> versioned.getResult(version, Duration.ZERO))
                .matches(ApiException::isNotReady);
    }
}
