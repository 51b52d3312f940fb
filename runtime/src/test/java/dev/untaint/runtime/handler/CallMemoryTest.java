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
        try (CallMemory.Account large = memory.openClientAccount();
                CallMemory.Account other = memory.openClientAccount();
                CallMemory.Account child = memory.openChildAccount("pay", "")) {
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

        memory.openClientAccount().reserve(30 << 20);
    }

    @Test
    void childrenWaitForEachOtherButNoCalleeForItsCallers() {
        CallMemory memory = new CallMemory(64 << 20);
        assertThat(countAdmittedCalls(memory, "pay", "")).isEqualTo(16);
        assertThat(countAdmittedCalls(memory, "ship", "")).isEqualTo(16);
        assertThat(countAdmittedCalls(memory, "bill", "")).isZero();
        assertThat(countAdmittedCalls(memory, "pay", "0")).isEqualTo(2);
        assertThat(countAdmittedCalls(memory, "pay", "0.1")).isEqualTo(2);
        memory.openClientAccount().reserve(16 << 20);
    }

    /** Returns how many of 100 calls get 1 MiB, which they keep. */
    private static long countAdmittedCalls(CallMemory memory, String handler, String callPath) {
        for (int count = 0; count < 100; count++) {
            CallMemory.Account account = memory.openChildAccount(handler, callPath);
            account.setShortageHandler((_, _) -> {
                throw new CallAbortedError();
            });
            try {
                account.reserve(1 << 20);
            } catch (CallAbortedError _) {
                return count;
            }
        }
        return 100;
    }

    private static void assertRefused(CallMemory.Account account, long bytes, ErrorCode expected) {
        assertThatThrownBy(() -> account.reserve(bytes))
                .isInstanceOfSatisfying(
                        UntaintException.class,
                        error -> assertThat(error.code()).isEqualTo(expected));
    }
}
