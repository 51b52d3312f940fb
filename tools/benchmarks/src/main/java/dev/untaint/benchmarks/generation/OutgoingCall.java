package dev.untaint.benchmarks.generation;

import dev.untaint.api.CallResult;
import dev.untaint.api.HandlerFailedException;
import dev.untaint.api.HandlerRef;
import dev.untaint.api.QueryRef;
import dev.untaint.json.JsonCodec;
import dev.untaint.json.StoredJson;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.step.CallTarget;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** A call of a handler and, once it has run, its result. Owned by the thread of its {@link Execution}. */
final class OutgoingCall<O> implements CallResult<O> {
    final HandlerRef<?, O> target;
    final String key;
    final @Nullable Object input;

    @Nullable Object output;

    @Nullable HandlerFailedException failure;

    OutgoingCall(HandlerRef<?, O> target, String key, @Nullable Object input) {
        this.target = target;
        this.key = key;
        this.input = input;
    }

    @Override
    @SuppressWarnings("NullAway") // A Void output is null.
    public O get() {
        if (failure != null) {
            throw failure;
        }
        return target.outputType().cast(output);
    }

    Outcome getOutcome() {
        return failure == null ? Outcome.OK : Outcome.HANDLER_FAILED;
    }

    byte[] encodeInput() {
        return StoredJson.encode(input, target.inputType());
    }

    CallTarget encodeTarget() {
        return new CallTarget(target.service(), key, target.name(), target instanceof QueryRef, encodeInput());
    }

    RecordedOutput encodeReply() {
        return new RecordedOutput(
                getOutcome(),
                failure == null
                        ? JsonCodec.encode(output)
                        : String.valueOf(failure.getMessage()).getBytes(StandardCharsets.UTF_8));
    }
}
