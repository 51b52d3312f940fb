package dev.untaint.analysis.replay.field;

import dev.untaint.analysis.replay.access.Access;
import dev.untaint.analysis.replay.read.ReplayRefusedException;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.FeedItem.OperationCall;
import dev.untaint.protocol.task.ItemResult;
import dev.untaint.protocol.task.TaskItem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The results of a service's operations on one field, for values that no step has applied them to. Not thread-safe. */
final class OperationResults {
    private static final int ENTRY_BYTES = 200;
    private static final int MAX_WRITES_PER_ITEM = 4_096;
    private static final int MAX_ITEM_BYTES = 1 << 20;

    private record Input(OperationCall call, Value before) {}

    private final FieldState field;
    private final Map<Input, Value> results = new HashMap<>();
    private final Map<Input, String> errors = new HashMap<>();

    /** The nodes at which a value has become uncertain. */
    private final NavigableSet<FieldNode> waiting = new TreeSet<>(FieldNode::compare);

    private @Nullable FieldNode requested;
    private int outOfMemoryCount;

    OperationResults(FieldState field) {
        this.field = field;
    }

    @Nullable Value findResult(OperationCall call, Value before) {
        return results.get(new Input(call, before));
    }

    /** An operation must be total. If one is not, this returns why it fails on {@code before}. */
    @Nullable String findError(OperationCall call, Value before) {
        return errors.get(new Input(call, before));
    }

    ReplayRefusedException createRefusal(OperationCall call, String error) {
        return new ReplayRefusedException(
                "operation " + call.operation() + " cannot restore " + field.describe() + ": " + error);
    }

    void setWaiting(FieldNode node, boolean isWaiting) {
        if (!isWaiting) {
            if (waiting.remove(node)) {
                checkLaterScans(node);
            }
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
                return result.unevaluatedUpdates.isEmpty()
                        ? createItem(first, result.unevaluatedInput, result.unevaluatedIndex)
                        : new TaskItem.EvaluateWrites(
                                result.unevaluatedInput,
                                result.unevaluatedUpdates.stream()
                                        .map(call -> new TaskItem.Write(call, Value.ABSENT))
                                        .toList());
            }
            field.markPending(first);
            checkLaterScans(first);
        }
        return null;
    }

    /** A scan passes while a value is uncertain, and the result for {@code node} may be from another node's item. */
    private void checkLaterScans(FieldNode node) {
        field.key.onValuesChanged(node);
    }

    private static TaskItem.EvaluateWrites createItem(FieldNode first, Value value, int firstWriteIndex) {
        List<TaskItem.Write> writes = new ArrayList<>();
        long byteCount = FieldNode.countBytes(value);
        FieldNode node = first;
        for (int count = 0;
                node != null && count < MAX_WRITES_PER_ITEM && (count == 0 || byteCount < MAX_ITEM_BYTES);
                count++) {
            for (Op write : Access.listWrites(node.access, "")) {
                writes.add(
                        switch (write) {
                            case Op.Apply op -> new TaskItem.Write(OperationCall.createRepetition(op), Value.ABSENT);
                            case Op.Add add -> new TaskItem.Write(OperationCall.createAdd(add.delta()), Value.ABSENT);
                            default -> new TaskItem.Write(null, ((Op.Put) write).after());
                        });
                byteCount +=
                        FieldNode.countBytes(write instanceof Op.Apply op ? op.argument() : ((Op.Write) write).after());
            }
            node = node.exit != null && node.exit.uncertain() ? node.next : null;
        }
        return new TaskItem.EvaluateWrites(value, writes.subList(firstWriteIndex, writes.size()));
    }

    /** Takes the response to {@link #createItem}, and returns the node from which to fold again. */
    FieldNode addResults(ItemResult result) {
        outOfMemoryCount = result instanceof ItemResult.OutOfMemory ? outOfMemoryCount + 1 : 0;
        if (outOfMemoryCount == ItemResult.OutOfMemory.MAX_ATTEMPTS) {
            throw new ReplayRefusedException(
                    "an operation on " + field.describe() + " has run out of memory " + outOfMemoryCount + " times");
        } else if (result instanceof ItemResult.WritesEvaluated evaluated) {
            for (int index = 0; index < evaluated.results().size(); index++) {
                ItemResult.OperationResult known = evaluated.results().get(index);
                Input input = new Input(known.call(), known.before());
                if (index == evaluated.results().size() - 1
                        && !evaluated.error().isEmpty()) {
                    if (evaluated.needsOtherVersion()) {
                        throw createRefusal(known.call(), evaluated.error());
                    }
                    errors.put(input, evaluated.error());
                } else if (results.put(input, known.after()) == null) {
                    field.scope.byteCount += ENTRY_BYTES
                            + field.scope.countHeapBytes(known.before())
                            + FieldNode.countBytes(known.call().argument())
                            + field.scope.countHeapBytes(known.after());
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
}
