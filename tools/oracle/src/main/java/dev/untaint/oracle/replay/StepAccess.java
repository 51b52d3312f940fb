package dev.untaint.oracle.replay;

import dev.untaint.oracle.Value;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What a handler uses during one step. Each operation may throw {@link StepFailure}. */
public final class StepAccess {
    private final KeyOverlay overlay;
    private final OutputIds ids;
    private final long timeMillis;
    private final List<Reply> replies;
    private final int fieldLimit;
    private final int initialFieldCount;
    private final List<Action> actions = new ArrayList<>();
    private @Nullable StepFailure failure;
    private boolean readsTime;
    private Function<Target, @Nullable Reply> findSendRefusal = _ -> null;

    /** The result of a step. {@code actions} has only reads if it failed. */
    record Result(List<Action> actions, StepEnd end, boolean hasOperation, boolean readsTime) {}

    StepAccess(KeyOverlay overlay, OutputIds ids, long timeMillis, List<Reply> replies, int fieldLimit) {
        this.overlay = overlay;
        this.ids = ids;
        this.timeMillis = timeMillis;
        this.replies = replies;
        this.fieldLimit = fieldLimit;
        initialFieldCount = overlay.countFields();
    }

    /** {@code findRefusal} applies to the sends that have no original. */
    void setSendRefusals(Function<Target, @Nullable Reply> findRefusal) {
        findSendRefusal = findRefusal;
    }

    /** Returns the replies to the calls with which the previous step ended. */
    public List<Reply> getReplies() {
        return replies;
    }

    public long getTimeMillis() {
        readsTime = true;
        return timeMillis;
    }

    public Value get(String field) {
        return (Value) runAction(new Action.Get(field));
    }

    public NavigableMap<String, Value> getAll() {
        runAction(new Action.GetAll());
        return overlay.getAll();
    }

    public boolean atLeast(String field, long threshold) {
        return runAction(new Action.AtLeast(field, threshold)).equals(true);
    }

    public void write(Action.Write write) {
        boolean wasAbsent = overlay.getValue(write.field()).equals(Value.ABSENT);
        if (runAction(write).equals(false) && write instanceof Action.Add(String field, long delta)) {
            actions.set(actions.size() - 1, new Action.Get(field));
            String reason = overlay.getValue(field) instanceof Value.Int ? "the sum overflows" : "it is not an integer";
            failStep(Reply.Status.HANDLER_FAILED, "cannot add " + delta + " to field " + field + ": " + reason);
        }
        int count = wasAbsent && !overlay.getValue(write.field()).equals(Value.ABSENT) ? overlay.countFields() : 0;
        if (count > Math.max(fieldLimit, initialFieldCount)) {
            actions.set(actions.size() - 1, new Action.GetAll());
            failStep(
                    Reply.Status.INVALID_REQUEST,
                    "field count exceeds the limit max_fields_per_key: " + count + " > " + fieldLimit);
        }
    }

    /** Returns the child's request id. */
    public long send(Target target, Value.Bytes input, long delayMillis) {
        Reply refusal =
                failure != null || ids.hasCorrespondingSend(target, delayMillis) ? null : findSendRefusal.apply(target);
        if (refusal != null) {
            failStep(
                    refusal.status(),
                    new String(Objects.requireNonNull(refusal.body()).bytes(), StandardCharsets.UTF_8));
        }
        long id = ids.takeChildId(target, delayMillis);
        runAction(new Action.Send(id, target, input, delayMillis));
        return id;
    }

    /** Returns the effect id. */
    public long emit(String type, Value.Bytes payload, long delayMillis) {
        long id = ids.takeEffectId(type);
        runAction(new Action.Emit(id, type, payload, delayMillis));
        return id;
    }

    Result runHandler(Handler handler) {
        StepEnd end;
        try {
            end = handler.runStep(this);
        } catch (StepFailure error) {
            end = error.toReply();
        }
        end = failure != null ? failure.toReply() : end;
        boolean hasFailed = end instanceof Reply reply && reply.status() != Reply.Status.OK;
        return new Result(
                hasFailed ? FailedStep.listObservations(actions) : listRecordedActions(),
                end,
                !actions.isEmpty(),
                readsTime);
    }

    private Object runAction(Action action) {
        if (failure != null) {
            throw failure;
        }
        actions.add(action);
        return overlay.runAction(action);
    }

    private void failStep(Reply.Status status, String message) {
        failure = new StepFailure(status, message);
        throw failure;
    }

    /** A read after the step's own set observes nothing. */
    private List<Action> listRecordedActions() {
        List<Action> recorded = new ArrayList<>(actions.size());
        Set<String> overwrittenFields = new HashSet<>();
        for (Action action : actions) {
            if (action instanceof Action.Put put) {
                overwrittenFields.add(put.field());
            }
            if (action.isOutput()
                    || !(action instanceof Action.FieldAction read && overwrittenFields.contains(read.field()))) {
                recorded.add(action);
            }
        }
        return recorded;
    }
}
