package dev.untaint.faults;

import static dev.untaint.faults.ExpectedFailureInterceptor.requireFailure;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.InvocationInterceptor.Invocation;
import org.opentest4j.TestAbortedException;

class ExpectedFailureInterceptorTest {
    private final AssertionError failure = new AssertionError("balance:\nexpected 10");
    private final Invocation<Void> failingTest = () -> {
        throw failure;
    };

    @Test
    void skipsATestThatFailsWithTheExpectedMessage() {
        assertThatThrownBy(() -> requireFailure(failingTest, "balance.*10")).isInstanceOf(TestAbortedException.class);
    }

    @Test
    void rethrowsAnotherFailure() {
        assertThatThrownBy(() -> requireFailure(failingTest, "rate")).isSameAs(failure);
    }

    @Test
    void failsATestThatPasses() {
        assertThatThrownBy(() -> requireFailure(() -> null, ".*"))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("the test passes");
    }
}
