package dev.untaint.shard;

import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.Value;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.Execution;
import dev.untaint.model.step.HandlerInfo;
import dev.untaint.model.step.Invocation;
import dev.untaint.model.step.ServiceCode;
import dev.untaint.model.step.ServiceCode.PayloadChange;
import dev.untaint.model.step.StepContext;
import dev.untaint.model.step.StepException;
import dev.untaint.model.step.StepResult;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A service whose handlers are lists of steps. A handler is a query if its name starts with "query". */
public final class FakeService implements ServiceCode {
    static final StepResult DONE = new StepResult.Return(new byte[0]);

    /** One step. Returning null leaves it running. */
    interface StepBody {
        @Nullable StepResult run(StepContext step);
    }

    record Attempt(long effectId, Consumer<Boolean> onCompletion) {}

    final List<Attempt> executions = new ArrayList<>();
    final List<String> executedPayloads = new ArrayList<>();
    final List<Attempt> compensations = new ArrayList<>();
    boolean hasReconciler = true;
    int outOfMemoryCount;
    final List<Invocation> invocations = new ArrayList<>();
    boolean hasMaxOperation = true;
    boolean hasEffectTypes = true;
    String version = "";
    int abortCount;
    int releaseCount;
    boolean hasReplyMemory = true;
    boolean inExchange;

    /** What each operation throws. */
    @Nullable Error operationError;

    private final Map<String, List<StepBody>> handlers = new HashMap<>();

    void define(String name, StepBody... steps) {
        handlers.put(name, List.of(steps));
    }

    /** Returns a step that adds {@code delta} to field "n", and ends with {@code result}. */
    static StepBody createAdd(long delta, StepResult result) {
        return step -> {
            step.add("n", delta);
            return result;
        };
    }

    static StepResult createReturn(Object output) {
        return new StepResult.Return(output.toString().getBytes(StandardCharsets.UTF_8));
    }

    static StepResult createCall(String service, String key, String handler) {
        return new StepResult.Call(
                List.of(new CallTarget(service, key, handler, handler.startsWith("query"), new byte[0])));
    }

    /** Like the runtime's, no two are equal. */
    @Override
    public long createRandomSeed(long requestId, String callPath) {
        return invocations.size() + 1L;
    }

    @Override
    public @Nullable HandlerInfo findHandler(String name) {
        return handlers.containsKey(name)
                ? new HandlerInfo(name.startsWith("query"), !name.equals("internal"), false)
                : null;
    }

    @Override
    public Execution createExecution(Invocation invocation) {
        invocations.add(invocation);
        Iterator<StepBody> steps =
                Objects.requireNonNull(handlers.get(invocation.handler())).iterator();
        return new Execution() {
            @Override
            public void resume(StepContext step) {
                StepResult result;
                try {
                    result = steps.next().run(step);
                } catch (StepException error) {
                    result = new StepResult.Fail(error.getOutcome(), String.valueOf(error.getMessage()));
                }
                if (result != null) {
                    step.end(result);
                }
            }

            @Override
            public void abort() {
                abortCount++;
            }

            @Override
            public boolean reserveReply(int bytes) {
                return hasReplyMemory;
            }

            @Override
            public boolean isInExchange() {
                return inExchange;
            }

            @Override
            public void release() {
                releaseCount++;
            }
        };
    }

    @Override
    public String getVersion() {
        return version;
    }

    @Override
    public boolean hasOperation(String name) {
        return name.equals("append") || (hasMaxOperation && name.equals("max"));
    }

    /** "append" throws if the value is an integer. */
    @Override
    public Value applyOperation(String name, Value current, Value argument) {
        if (operationError != null) {
            throw operationError;
        } else if (name.equals("append")) {
            byte[] prefix = current instanceof Value.Absent ? new byte[0] : ((Value.Bytes) current).value();
            byte[] suffix = ((Value.Bytes) argument).value();
            return new Value.Bytes(ByteBuffer.allocate(prefix.length + suffix.length)
                    .put(prefix)
                    .put(suffix)
                    .array());
        }
        return current.isAtLeast(((Value.Int) argument).value()) ? current : argument;
    }

    @Override
    public void executeEffect(long effectId, String type, byte[] payload, Consumer<Boolean> onCompletion) {
        executedPayloads.add(new String(payload, StandardCharsets.UTF_8));
        executions.add(new Attempt(effectId, onCompletion));
    }

    @Override
    public boolean hasEffectType(String type) {
        return hasEffectTypes;
    }

    @Override
    public Set<String> getReconciledTypes() {
        return hasEffectTypes && hasReconciler ? Set.of("payout") : Set.of();
    }

    /** Adds the difference to field "n". The payloads "fail", "hang" and "send" make it do that instead. */
    @Override
    public Execution createReconciliation(Invocation invocation, PayloadChange change) {
        String before = decodeAmount(change.before());
        define(
                invocation.handler(),
                switch (before) {
                    case "fail" -> createAdd(1, new StepResult.Fail(Outcome.HANDLER_FAILED, "invalid payload"));
                    case "hang" -> _ -> null;
                    case "send" -> step -> createReturn(step.send("local", "k", "refund", new byte[0], 0));
                    case "memory" -> outOfMemoryCount-- > 0 ? _ -> StepResult.Defer.OUT_OF_MEMORY : createAdd(1, DONE);
                    default -> createAdd(Long.parseLong(decodeAmount(change.after())) - Long.parseLong(before), DONE);
                });
        return createExecution(invocation);
    }

    private static String decodeAmount(byte @Nullable [] payload) {
        return payload == null ? "0" : new String(payload, StandardCharsets.UTF_8);
    }

    @Override
    public boolean hasCompensator(String type) {
        return hasEffectTypes && type.equals("reservation");
    }

    @Override
    public void compensateEffect(long effectId, String type, byte[] payload, Consumer<Boolean> onCompletion) {
        compensations.add(new Attempt(effectId, onCompletion));
    }
}
