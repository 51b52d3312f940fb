package dev.untaint.core.replay.field;

import dev.untaint.core.record.Op;
import dev.untaint.core.record.Value;
import dev.untaint.core.replay.access.Access;
import dev.untaint.core.replay.read.ReplayRefusedException;
import dev.untaint.core.replay.task.ItemResult;
import dev.untaint.core.replay.task.TaskItem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The results of a service's operations on one field, for values that no step has applied them to. Not thread-safe. */
final class OperationResults {
    private static final int ENTRY_BYTES = 100;
    private static final int MAX_WRITES_PER_ITEM = 4_096;
    private static final int MAX_ITEM_BYTES = 1 << 20;

    private record Input(String operation, Value before, Value argument) {}

    private final FieldState field;
    private final Map<Input, Value> results = new HashMap<>();
    private final Set<Input> failures = new HashSet<>();

    /** The nodes at which a value has become uncertain. */
    private final NavigableSet<FieldNode> waiting = new TreeSet<>(FieldNode::compare);

    private @Nullable FieldNode requested;

    OperationResults(FieldState field) {
        this.field = field;
    }

    @Nullable Value findResult(Op.Apply op, Value before) {
        return results.get(new Input(op.operation(), before, op.argument()));
    }

    /** An operation must be total. If one is not, its step observes that. */
    boolean hasFailed(Op.Apply op, Value before) {
        return failures.contains(new Input(op.operation(), before, op.argument()));
    }

    void setWaiting(FieldNode node, boolean isWaiting) {
        if (!isWaiting) {
            waiting.remove(node);
        } else if (waiting.add(node) && waiting.size() == 1) {
            field.scope.unevaluatedFields.add(field);
        }
    }

    /** Returns the writes from the first waiting node on, or null if none waits or a request is outstanding. */
    TaskItem.@Nullable EvaluateWrites createItem() {
        while (requested == null && !waiting.isEmpty()) {
            FieldNode first = waiting.removeFirst();
            AccessResult result = field.repeatAccess(first);
            if (result.unevaluated) {
                requested = first;
                return createItem(first, result.unevaluatedInput, result.unevaluatedIndex);
            }
            field.markPending(first);
        }
        return null;
    }

    private static TaskItem.EvaluateWrites createItem(FieldNode first, Value value, int firstWriteIndex) {
        List<Op> writes = new ArrayList<>();
        long byteCount = FieldNode.countBytes(value);
        FieldNode node = first;
        for (int count = 0;
                node != null && count < MAX_WRITES_PER_ITEM && (count == 0 || byteCount < MAX_ITEM_BYTES);
                count++) {
            for (Op write : Access.listWrites(node.access, "")) {
                writes.add(
                        write instanceof Op.Apply op
                                ? new Op.Apply("", Value.ABSENT, op.operation(), op.argument(), Value.ABSENT)
                                : write);
                byteCount +=
                        FieldNode.countBytes(write instanceof Op.Apply op ? op.argument() : ((Op.Write) write).after());
            }
            node = node.exit != null && node.exit.uncertain() ? node.next : null;
        }
        return new TaskItem.EvaluateWrites(value, writes.subList(firstWriteIndex, writes.size()));
    }

    /** Takes the response to {@link #createItem}, and returns the node from which to fold again. */
    FieldNode addResults(ItemResult result) {
        if (result instanceof ItemResult.WritesEvaluated(List<Op> applies, String error)) {
            for (int index = 0; index < applies.size(); index++) {
                Op.Apply op = (Op.Apply) applies.get(index);
                Input input = new Input(op.operation(), op.before(), op.argument());
                if (index == applies.size() - 1 && !error.isEmpty()) {
                    addFailure(input, error);
                } else if (results.put(input, op.after()) == null) {
                    field.scope.byteCount += ENTRY_BYTES + FieldNode.countContentBytes(new Access.Apply(op));
                }
            }
        } else if (result instanceof ItemResult.NotReplayable) {
            throw new ReplayRefusedException("operations give " + field.describe() + " a value of more than "
                    + (TaskItem.MAX_BYTES >> 21) + " MiB");
        }
        FieldNode first = Objects.requireNonNull(requested);
        requested = null;
        field.scope.unevaluatedFields.add(field);
        return first;
    }

    private void addFailure(Input input, String error) {
        if (!field.scope.context.replays) {
            throw new ReplayRefusedException(
                    "operation " + input.operation + " cannot restore " + field.describe() + ": " + error);
        }
        failures.add(input);
    }
}
