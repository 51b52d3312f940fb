package dev.untaint.runtime.handler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.untaint.api.ErrorCode;
import dev.untaint.api.UntaintException;
import org.junit.jupiter.api.Test;

class CallMemoryTest {
    @Test
    void refusesLargeCallsOfClientsWhileOthersHoldTheBudget() {
        CallMemory memory = new CallMemory(40 << 20);
        try (CallMemory.Account large = memory.openAccount(true);
                CallMemory.Account other = memory.openAccount(true);
                CallMemory.Account child = memory.openAccount(false)) {
            large.reserve(30 << 20);
            assertRefused(large, 1, ErrorCode.INVALID_REQUEST);

            assertRefused(other, 8 << 20, ErrorCode.UNAVAILABLE);
            other.reserve(7 << 20);
            child.reserve(8 << 20);

            large.resize(1 << 20);
            other.reserve(8 << 20);
            // An aborted handler may still run after its call has ended.
            large.close();
            large.reserve(1 << 20);
        }

        memory.openAccount(true).reserve(30 << 20);
    }

    private static void assertRefused(CallMemory.Account account, long bytes, ErrorCode expected) {
        assertThatThrownBy(() -> account.reserve(bytes))
                .isInstanceOfSatisfying(
                        UntaintException.class,
                        error -> assertThat(error.code()).isEqualTo(expected));
    }
}
