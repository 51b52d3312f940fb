package dev.untaint.shard.replay;

import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.record.Value;
import dev.untaint.model.step.DefaultMembers;
import dev.untaint.model.step.OpComparison;
import dev.untaint.model.step.OutputDigests;
import dev.untaint.model.step.RecordedStep;
import dev.untaint.model.step.StepResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Compares what a version of a handler produces with one call's records. A member that a type has gained since, and
 * that has its default value, is no difference. Where a rerun produces such bytes again, it gets the recorded ones, so
 * that no reader, effect or report sees a change. The same holds for the sends, emits and output of an earlier
 * replay. Not thread-safe.
 */
final class RecordedEncodings {
    /** Only the order of the writes to one field, and that of the sends and emits, can be observed. */
    private static final Comparator<Op> BY_FIELD = Comparator.comparing(
            op -> op instanceof Op.Write write ? write.field() : null, Comparator.nullsLast(Comparator.naturalOrder()));

    private record Encoding(Class<?> kind, String name, Value.Bytes actual) {}

    private final Map<Encoding, byte[]> recordedBytes = new HashMap<>();

    /** The members that the call's types have gained since the original. */
    private final Set<String> addedNames = new HashSet<>();

    /** Returns whether the steps have the same writes, sends and emits. */
    boolean matchOps(List<Op> recordedOps, List<Op> actualOps) {
        return OpComparison.areSameActions(recordedOps, actualOps)
                || OpComparison.matchAll(listOutputs(recordedOps), listOutputs(actualOps), this::matchOp);
    }

    private static List<Op> listOutputs(List<Op> ops) {
        List<Op> outputs = new ArrayList<>(ops.size());
        for (Op op : ops) {
            if (op instanceof Op.Write || op instanceof Op.Send || op instanceof Op.Emit) {
                outputs.add(op);
            }
        }
        outputs.sort(BY_FIELD);
        return outputs;
    }

    private boolean matchOp(Op recorded, Op actual) {
        if (OpComparison.isSameAction(recorded, actual)) {
            return true;
        } else if (!RecordedStep.isEquivalent(recorded, actual)) {
            return false;
        }
        switch (actual) {
            case Op.Put put ->
                recordedBytes.put(
                        new Encoding(Op.Put.class, put.field(), (Value.Bytes) put.after()),
                        ((Value.Bytes) ((Op.Put) recorded).after()).value());
            case Op.Send send -> addEncoding(describeInput(send), ((Op.Send) recorded).input());
            case Op.Emit emit -> addEncoding(describePayload(emit), ((Op.Emit) recorded).payload());
            default -> {}
        }
        return true;
    }

    private void addEncoding(Encoding encoding, byte[] recorded) {
        recordedBytes.put(encoding, recorded);
        addedNames.addAll(DefaultMembers.listAddedNames(recorded, encoding.actual.value()));
    }

    void addOutput(byte[] recorded, byte[] actual) {
        recordedBytes.put(describeOutput(actual), recorded);
    }

    /** Gives a rerun's output the bytes of the last replay's, {@code base}, if only its hash order is another. */
    void addBaseOutput(byte[] base, byte[] actual, StepResult.OutputValue value) {
        if (base.length == actual.length
                && !Arrays.equals(base, actual)
                && OutputDigests.differOnlyInHashOrder(base, actual, value.encodeWithOrderMarks())) {
            recordedBytes.putIfAbsent(describeOutput(actual), base);
        }
    }

    List<Op> restoreOps(List<Op> ops) {
        return recordedBytes.isEmpty() ? ops : ops.stream().map(this::restoreOp).toList();
    }

    /** Like {@link #restoreOps(List)}, for a rerun whose last replay has had the sends and emits {@code baseOps}. */
    List<Op> restoreOps(List<Op> ops, List<Op> baseOps) {
        if (!baseOps.isEmpty() && !addedNames.isEmpty()) {
            Set<Encoding> baseEncodings = new LinkedHashSet<>(listEncodings(baseOps));
            for (Encoding actual : listEncodings(ops)) {
                if (!recordedBytes.containsKey(actual) && !baseEncodings.contains(actual)) {
                    addBaseEncoding(actual, baseEncodings);
                }
            }
        }
        return restoreOps(ops);
    }

    private void addBaseEncoding(Encoding actual, Set<Encoding> baseEncodings) {
        byte[] json = actual.actual.value();
        baseEncodings.stream()
                .filter(base -> base.kind == actual.kind && base.name.equals(actual.name))
                .map(base -> base.actual.value())
                .filter(base ->
                        base.length < json.length && DefaultMembers.hasOnlyGainedMembers(base, json, addedNames))
                .findFirst()
                .ifPresent(base -> recordedBytes.put(actual, base));
    }

    private static List<Encoding> listEncodings(List<Op> ops) {
        return ops.stream()
                .filter(op -> op instanceof Op.Send || op instanceof Op.Emit)
                .map(op -> op instanceof Op.Send send ? describeInput(send) : describePayload((Op.Emit) op))
                .toList();
    }

    private Op restoreOp(Op op) {
        return switch (op) {
            case Op.Put(String field, Value before, Value.Bytes after) ->
                new Op.Put(
                        field,
                        before,
                        new Value.Bytes(
                                recordedBytes.getOrDefault(new Encoding(Op.Put.class, field, after), after.value())));
            case Op.Send send ->
                new Op.Send(
                        send.childId(),
                        send.service(),
                        send.key(),
                        send.handler(),
                        recordedBytes.getOrDefault(describeInput(send), send.input()),
                        send.delayMillis());
            case Op.Emit emit ->
                new Op.Emit(
                        emit.effectId(),
                        emit.type(),
                        recordedBytes.getOrDefault(describePayload(emit), emit.payload()),
                        emit.delayMillis());
            default -> op;
        };
    }

    RecordedOutput restoreOutput(RecordedOutput output) {
        return recordedBytes.isEmpty() || output.outcome() != Outcome.OK
                ? output
                : new RecordedOutput(
                        Outcome.OK, recordedBytes.getOrDefault(describeOutput(output.body()), output.body()));
    }

    private static Encoding describeInput(Op.Send send) {
        return new Encoding(Op.Send.class, send.handler(), new Value.Bytes(send.input()));
    }

    private static Encoding describePayload(Op.Emit emit) {
        return new Encoding(Op.Emit.class, emit.type(), new Value.Bytes(emit.payload()));
    }

    private static Encoding describeOutput(byte[] body) {
        return new Encoding(RecordedOutput.class, "", new Value.Bytes(body));
    }
}
