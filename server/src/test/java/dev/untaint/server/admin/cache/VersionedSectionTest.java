package dev.untaint.server.admin.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.RowFile;
import java.nio.channels.ClosedChannelException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

        assertThat(readResult(2)).isEqualTo("second");
    }

    @Test
    void unchangedVersionIsComputedOnce() throws InterruptedException {
        assertNotReady(1);
        results.add("first");
        results.add("second");

        assertThat(readResult(1)).isEqualTo("first");
        assertThat(readResult(1)).isEqualTo("first");
        assertThat(readResult(2)).isEqualTo("second");
    }

    @Test
    void secondOutdatedResultIsServedAndMarked() throws InterruptedException {
        startRetry();
        results.add("second");
        results.add("third");

        assertThat(readResult(3)).isEqualTo("outdated second");
        assertThat(readResult(3)).isEqualTo("third");
    }

    @Test
    void allWaitingCallersGetTheSecondOutdatedResult() throws Exception {
        startRetry();
        FutureTask<String> firstCall = startWaitingCall(3);
        FutureTask<String> secondCall = startWaitingCall(4);
        results.add("second");
        results.add("third");

        assertThat(List.of(firstCall.get(), secondCall.get())).containsOnly("outdated second");
    }

    @Test
    void resultThatWasComputedDuringACallIsCurrentForIt() throws InterruptedException {
        assertNotReady(1, "call");
        results.addAll(List.of("first", "second"));

        assertThat(readResult(2, "call")).isEqualTo("first");
        assertThat(readResult(2, "call"))
                .as("the result of a later call with the same id")
                .isEqualTo("second");
    }

    @Test
    void callWithAnIdGetsNoOutdatedResultOfAnEarlierComputation() throws InterruptedException {
        startRetry();
        assertNotReady(3, "call");
        results.addAll(List.of("second", "third"));

        assertThat(readResult(4, "call")).isEqualTo("third");
    }

    @Test
    void discardedFileStaysOpenUntilItsReaderFinishes(@TempDir Path directory) throws Exception {
        try (var fileSection = new ReportSection<RowFile>(directory, new MemoryBudget(1 << 20), (files, _) -> {
            RowFile file = files.call();
            file.addLine("{}".getBytes(StandardCharsets.UTF_8));
            file.finish();
            return file;
        })) {
            var versionedFile = new VersionedSection<>(fileSection, file -> file);
            RowFile discardedFile;
            try (ResultLease<RowFile> lease = versionedFile.getResult(1, null, TIMEOUT)) {
                discardedFile = lease.result();
                versionedFile.getResult(2, null, TIMEOUT).close();

                assertThat(discardedFile.readPage(null, 1, _ -> true).items()).hasSize(1);
            }
            assertThatExceptionOfType(ClosedChannelException.class)
                    .isThrownBy(() -> discardedFile.readPage(null, 1, _ -> true));
        }
    }

    private void startRetry() {
        assertNotReady(1);
        results.add("first");
        while (section.isRunning()) {
            Thread.onSpinWait();
        }
        assertNotReady(2);
    }

    private FutureTask<String> startWaitingCall(int version) {
        var call = new FutureTask<>(() -> readResult(version));
        Thread thread = Thread.ofPlatform().daemon().start(call);
        while (thread.getState() != Thread.State.TIMED_WAITING && !call.isDone()) {
            Thread.onSpinWait();
        }
        return call;
    }

    private String readResult(int version) throws InterruptedException {
        return readResult(version, null);
    }

    private String readResult(int version, @Nullable String callId) throws InterruptedException {
        try (ResultLease<String> lease = versioned.getResult(version, callId, TIMEOUT)) {
            return lease.result();
        }
    }

    private void assertNotReady(int version) {
        assertNotReady(version, null);
    }

    private void assertNotReady(int version, @Nullable String callId) {
        assertThatExceptionOfType(ApiException.class)
                .isThrownBy(() -> versioned.getResult(version, callId, Duration.ZERO))
                .matches(ApiException::isNotReady);
    }
}
