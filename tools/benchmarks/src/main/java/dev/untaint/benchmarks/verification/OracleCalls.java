package dev.untaint.benchmarks.verification;

import dev.untaint.api.CallResult;
import dev.untaint.api.ErrorCode;
import dev.untaint.api.HandlerRef;
import dev.untaint.api.UntaintException;
import dev.untaint.benchmarks.workload.CallCollector;
import dev.untaint.json.JsonCodec;
import dev.untaint.oracle.replay.Reply;
import dev.untaint.oracle.replay.StepEnd;
import dev.untaint.oracle.replay.Target;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The parallel calls of a {@link RestartingHandler}. */
final class OracleCalls extends CallCollector {
    /** Ends a step, and returns one reply for each call. */
    interface Waiter {
        List<Reply> awaitReplies(Supplier<List<StepEnd.OutgoingCall>> calls);
    }

    private final Waiter waiter;
    private final List<Supplier<StepEnd.OutgoingCall>> pendingCalls = new ArrayList<>();
    private final List<Reply> replies = new ArrayList<>();

    OracleCalls(Waiter waiter) {
        this.waiter = waiter;
    }

    @Override
    public void join() {
        if (!pendingCalls.isEmpty()) {
            List<Reply> joined = waiter.awaitReplies(
                    () -> pendingCalls.stream().map(Supplier::get).toList());
            pendingCalls.clear();
            replies.addAll(joined);
            joined.forEach(OracleCalls::getOutput);
        }
    }

    @Override
    @SuppressWarnings("NullAway") // A Void output is null.
    protected <O> CallResult<O> addCall(HandlerRef<?, O> handler, String key, @Nullable Object input) {
        int index = replies.size() + pendingCalls.size();
        pendingCalls.add(() -> new StepEnd.OutgoingCall(
                Target.of(handler.service(), key, handler.name()),
                RestartingHandler.encodeJson(input, handler.inputType())));
        return () -> JsonCodec.decode(getOutput(replies.get(index)), handler.outputType());
    }

    private static byte[] getOutput(Reply reply) {
        byte[] body = Objects.requireNonNull(reply.body()).bytes();
        if (reply.status() != Reply.Status.OK) {
            ErrorCode code = reply.status() == Reply.Status.INTERRUPTED
                    ? ErrorCode.UNAVAILABLE
                    : ErrorCode.valueOf(reply.status().name());
            throw new UntaintException(code, new String(body, StandardCharsets.UTF_8));
        }
        return body;
    }
}
