package dev.untaint.analysis.trace;

import dev.untaint.model.record.Op;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;

/** Executes and records the operations of one step. */
final class StepBuilder {
    final List<Op> ops = new ArrayList<>();

    private final TestCluster cluster;
    private final RequestInfo request;
    private final Map<String, TestCluster.Cell> fields;
    private final long position;

    StepBuilder(TestCluster cluster, RequestInfo request, Map<String, TestCluster.Cell> fields, long position) {
        this.cluster = cluster;
        this.request = request;
        this.fields = fields;
        this.position = position;
    }

    StepBuilder get(String field) {
        TestCluster.Cell cell = fields.get(field);
        return addOp(new Op.Get(field, cell == null ? 0 : cell.version()));
    }

    StepBuilder getAll() {
        return addOp(new Op.GetAll());
    }

    StepBuilder atLeast(String field, long threshold) {
        return addOp(new Op.AtLeast(field, threshold, getValue(field).isAtLeast(threshold)));
    }

    StepBuilder set(String field, long value) {
        return put(field, new Value.Int(value));
    }

    StepBuilder put(String field, Value value) {
        return addOp(new Op.Put(field, getValue(field), value));
    }

    /** An add that does not apply is recorded as a get. */
    StepBuilder add(String field, long delta) {
        return getValue(field).add(delta) == null ? get(field) : addOp(new Op.Add(field, getValue(field), delta));
    }

    StepBuilder apply(String field, long number) {
        return apply(field, new Value.Int(number), TestCluster::evaluateOperation);
    }

    StepBuilder apply(String field, Value argument, BinaryOperator<Value> operation) {
        Value after = operation.apply(getValue(field), argument);
        // The argument decides the order, so that histories have both.
        boolean usesStoredOrder = argument instanceof Value.Int(long number) && number % 2 == 0;
        return addOp(new Op.Apply(field, getValue(field), "mix", argument, after, usesStoredOrder));
    }

    RequestInfo send() {
        RequestInfo child = new RequestInfo(cluster.createId(), request.id(), request.principal(), request.traceId());
        addOp(new Op.Send(child.id(), "service0", "key", "handler", new byte[0], 0));
        return child;
    }

    long emit() {
        return emit(new byte[] {1});
    }

    long emit(byte[] payload) {
        long effectId = cluster.createId();
        addOp(new Op.Emit(effectId, "email", payload, 0));
        return effectId;
    }

    private Value getValue(String field) {
        TestCluster.Cell cell = fields.get(field);
        return cell == null ? Value.ABSENT : cell.value();
    }

    private StepBuilder addOp(Op op) {
        ops.add(op);
        if (op instanceof Op.Write write) {
            fields.compute(
                    write.field(),
                    (_, _) ->
                            write.after().equals(Value.ABSENT) ? null : new TestCluster.Cell(write.after(), position));
        }
        return this;
    }
}
