package dev.untaint.oracle;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * One shard's stream in columns, in order of arrival. Writers hold the instance's monitor. After the last write, a
 * {@link ShardHistory} takes over the columns and reorders them.
 */
final class ShardRecords {
    /** The name index of a {@code get_all}, and of a name that no step uses. */
    static final int NO_NAME = 0;

    private static final OpKind[] KINDS = OpKind.values();
    private static final int KIND_BITS = 4;

    final ShardId id;
    final LongArrayList activationPositions = new LongArrayList();
    final List<String> keyNames = new ArrayList<>();
    final List<String> fieldNames = new ArrayList<>(List.of(""));
    final Object2IntOpenHashMap<String> nameIndexes = new Object2IntOpenHashMap<>();

    final LongOpenHashSet reconcilerPositions = new LongOpenHashSet();
    final Column stepPositions = new Column();
    final Column stepRequests = new Column();
    final Column stepKeys = new Column();
    final Column stepOpCounts = new Column();

    /** The name index and the kind; see {@link #getNameIndex} and {@link #getKind}. */
    final Column opHeaders = new Column();

    final Column opArguments = new Column();
    final List<Value> otherValues = new ArrayList<>();
    final List<Op.Apply> applications = new ArrayList<>();
    final List<Op.DerivedRead> derivedReads = new ArrayList<>();

    final Column senderRequests = new Column();
    final Column childIds = new Column();

    private long lastPosition = Long.MIN_VALUE;

    ShardRecords(ShardId id) {
        this.id = id;
    }

    /** Returns false, and changes nothing, unless {@code position} follows every earlier one. */
    boolean advanceTo(long position) {
        boolean isLater = position > lastPosition;
        lastPosition = Math.max(lastPosition, position);
        return isLater;
    }

    /** Returns the number of activations. */
    int getEpoch() {
        return activationPositions.size();
    }

    int addKey(String name) {
        keyNames.add(name);
        return keyNames.size() - 1;
    }

    void addStep(Step step, int key, int request) {
        int firstOp = opHeaders.size();
        if (step.isReconciler()) {
            reconcilerPositions.add(step.position());
        }
        for (Op op : step.ops()) {
            switch (op) {
                case Op.Get get -> addFieldOp(get.field(), OpKind.GET, get.version());
                case Op.DerivedRead read -> {
                    addFieldOp(read.field(), OpKind.DERIVED_READ, derivedReads.size());
                    derivedReads.add(read);
                }
                case Op.GetAll _ -> addOp(NO_NAME, OpKind.GET_ALL, 0);
                case Op.AtLeast(String field, long threshold, boolean result) ->
                    addFieldOp(field, result ? OpKind.AT_LEAST_TRUE : OpKind.AT_LEAST_FALSE, threshold);
                case Op.Set(String field, Value.Int(long number)) -> addFieldOp(field, OpKind.SET_INTEGER, number);
                case Op.Set set -> {
                    addFieldOp(set.field(), OpKind.SET_OTHER, otherValues.size());
                    otherValues.add(set.value());
                }
                case Op.Add add -> addFieldOp(add.field(), OpKind.ADD, add.delta());
                case Op.Apply(String field, String operation, Value argument, Value result) -> {
                    addFieldOp(field, OpKind.APPLY, applications.size());
                    // The operation is kept, so it must not retain strings of its own.
                    String sharedField = fieldNames.get(nameIndexes.getInt(field));
                    applications.add(new Op.Apply(sharedField, operation.intern(), argument, result));
                }
                case Op.Send send -> {
                    senderRequests.add(request);
                    childIds.add(send.requestId());
                }
                case Op.Emit _ -> {}
            }
        }
        stepPositions.add(step.position());
        stepRequests.add(request);
        stepKeys.add(key);
        stepOpCounts.add(opHeaders.size() - firstOp);
    }

    private void addFieldOp(String name, OpKind kind, long argument) {
        int nameIndex = nameIndexes.getOrDefault(name, NO_NAME);
        if (nameIndex == NO_NAME) {
            nameIndex = fieldNames.size();
            fieldNames.add(name);
            nameIndexes.put(name, nameIndex);
        }
        addOp(nameIndex, kind, argument);
    }

    private void addOp(int nameIndex, OpKind kind, long argument) {
        opHeaders.add((long) nameIndex << KIND_BITS | kind.ordinal());
        opArguments.add(argument);
    }

    int getNameIndex(int op) {
        return (int) (opHeaders.get(op) >>> KIND_BITS);
    }

    OpKind getKind(int op) {
        return KINDS[opHeaders.getInt(op) & ((1 << KIND_BITS) - 1)];
    }

    String describeStep(long requestId, long position) {
        return RequestIds.format(requestId) + " at position " + position + " of " + id;
    }
}
