package dev.untaint.model.step;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.ExternalRequest;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RequestInfo;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** How a step ends. */
public sealed interface StepResult {
    /** Returns what the step sends to a service outside Untaint, or null. */
    default @Nullable ExternalRequest findExternalRequest() {
        return this instanceof Await await ? await.request() : null;
    }

    /** What a replay needs to know about an output, beyond its JSON. */
    interface OutputValue {
        /** Returns the JSON as 0.3.0 and earlier releases have recorded it. */
        byte[] encodeInHashOrder();

        /** Returns the JSON with the marks that {@link OutputDigests#matchUpToHashOrder} needs. */
        byte[] encodeWithOrderMarks();
    }

    /** The call ends with {@code output}, which encodes {@code value}. */
    record Return(byte[] output, @Nullable OutputValue value) implements StepResult {
        public Return(byte[] output) {
            this(output, null);
        }
    }

    /** The call fails. The step's writes, sends and emits are discarded. */
    record Fail(Outcome outcome, String message) implements StepResult {}

    /** This process or version cannot run the step. A resumable call is tried again later. */
    record Defer(String reason) implements StepResult {
        /** The handler has got an {@link OutOfMemoryError}, which other code of the process may have caused. */
        public static final Defer OUT_OF_MEMORY = new Defer("the process ran out of memory in a step");
    }

    /** The calls run in parallel, and the next step starts when all have ended. */
    record Call(List<CallTarget> targets) implements StepResult {}

    record Sleep(long millis) implements StepResult {}

    /**
     * Once all that the call has seen is durable, the shard runs {@code start} on the owner thread. The next step
     * starts when the host passes an event to its argument there, which it must do in a bounded time. The event is
     * recorded. A step that runs again gets the recorded one, and {@code start} does not run.
     *
     * <p>An event with {@link Outcome#UNAVAILABLE} is an outage: it is not recorded if the next step fails with that.
     *
     * @param request if present, is durable before {@code start} runs, and the event is its response
     */
    record Await(
            Consumer<Consumer<CallOutput>> start,
            boolean opensExchange,
            @Nullable ExternalRequest request) implements StepResult {
        /**
         * The event of a wait that {@code opensExchange} during a handover, in which {@code start} has not run. The
         * handler must sleep, which lasts until the handover ends, and then wait again.
         */
        public static final CallOutput DEFERRED = CallOutput.createFailure(Outcome.OVERLOADED, "the key is moving");

        /** The event of a resumed call whose earlier attempt has not recorded one. */
        public static final CallOutput LOST = CallOutput.createFailure(
                Outcome.OUTCOME_UNKNOWN, "a failure has interrupted an HTTP call, which is not sent again");

        /** The first byte of the event of an exchange whose server was unavailable. It is part of the format. */
        public static final int UNAVAILABLE_EVENT_TAG = 6;

        public Await(Consumer<Consumer<CallOutput>> start) {
            this(start, false);
        }

        /** Returns whether an external call of {@code request} is sent again, unseen by its handler. */
        public static boolean isRepeatedAfter(Outcome outcome, RequestInfo request) {
            return outcome == LOST.outcome() || (outcome == Outcome.UNAVAILABLE && request.parentId() != Ids.NONE);
        }

        public Await(Consumer<Consumer<CallOutput>> start, boolean opensExchange) {
            this(start, opensExchange, null);
        }
    }

    /** See {@link StepContext#needsConfirmations}. */
    record AwaitConfirmations() implements StepResult {}
}
