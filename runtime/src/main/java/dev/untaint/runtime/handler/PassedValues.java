package dev.untaint.runtime.handler;

import dev.untaint.api.HandlerFailedException;
import dev.untaint.json.StoredJson;
import dev.untaint.model.record.Op;
import dev.untaint.model.step.StepContext;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes what a step sends, emits or passes to a callee, and refuses a value that would not read back. A resumed call
 * does not check its recorded values again, since an earlier release has accepted more.
 */
final class PassedValues {
    /** Runs in a replay, before the handler gets the exception for a value that it cannot write or parse. */
    static final ScopedValue<Runnable> ON_REFUSAL = ScopedValue.newInstance();

    private PassedValues() {}

    static byte[] encodeSentValue(StepContext step, @Nullable Object value, Class<?> type) {
        byte[] json = StoredJson.encode(value, type);
        List<Op> recordedOps = step.findRemainingOps();
        if (recordedOps == null || recordedOps.isEmpty() || !hasJson(recordedOps.getFirst(), json)) {
            runCheck(() -> StoredJson.verifySentValue(value, json, type));
        }
        return json;
    }

    /** A record has only the digest of its calls, which follow its last op. */
    static byte[] encodeCallInput(StepContext step, @Nullable Object input, Class<?> type) {
        List<Op> recordedOps = step.findRemainingOps();
        byte[] json = StoredJson.encode(input, type);
        if (recordedOps == null || !recordedOps.isEmpty()) {
            runCheck(() -> StoredJson.verifyCallValue(input, json, type));
        }
        return json;
    }

    private static void runCheck(Runnable check) {
        try {
            check.run();
        } catch (HandlerFailedException refusal) {
            reportRefusal();
            throw refusal;
        }
    }

    static void reportRefusal() {
        if (ON_REFUSAL.isBound()) {
            ON_REFUSAL.get().run();
        }
    }

    private static boolean hasJson(Op op, byte[] json) {
        return (op instanceof Op.Send send && Arrays.equals(send.input(), json))
                || (op instanceof Op.Emit emit && Arrays.equals(emit.payload(), json));
    }
}
