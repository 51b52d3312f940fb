package dev.untaint.oracle;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One shard's stream in columns. Keys, fields, steps and operations are numbered in order of arrival, so operation
 * indexes follow position order. The operations of each field, and the {@code get_all}s of each key, are linked.
 *
 * <p>Writers hold the instance's monitor. After the last write any thread may read.
 */
final class ShardHistory {
    static final int NO_FIELD = -1;
    private static final OpKind[] KINDS = OpKind.values();

    private final ShardId id;
    private int epoch;
    private long lastPosition = Long.MIN_VALUE;

    private final List<String> keyNames = new ArrayList<>();
    private final IntArrayList getAllLists = new IntArrayList();
    private final Chains fieldsByKey = new Chains();

    private final Object2IntOpenHashMap<String> nameIndexes = new Object2IntOpenHashMap<>();
    private final List<String> names = new ArrayList<>();
    private final Long2IntOpenHashMap fieldsByKeyAndName = new Long2IntOpenHashMap();
    private final IntArrayList fieldKeys = new IntArrayList();
    private final IntArrayList fieldNames = new IntArrayList();
    private final IntArrayList fieldLists = new IntArrayList();

    private final LongArrayList stepPositions = new LongArrayList();
    private final LongArrayList stepRequestIds = new LongArrayList();
    private final IntArrayList stepMembers = new IntArrayList();
    private final IntArrayList stepKeys = new IntArrayList();
    private final IntArrayList stepEpochs = new IntArrayList();

    private final Chains opLists = new Chains();
    private byte[] opKinds = new byte[0];
    private final LongArrayList opArguments = new LongArrayList();
    private final IntArrayList opSteps = new IntArrayList();
    private final List<Value> otherValues = new ArrayList<>();
    private final List<Op.Apply> applications = new ArrayList<>();

    private final IntArrayList sendSteps = new IntArrayList();
    private final LongArrayList sendChildIds = new LongArrayList();

    ShardHistory(ShardId id) {
        this.id = id;
        nameIndexes.defaultReturnValue(NO_FIELD);
        fieldsByKeyAndName.defaultReturnValue(NO_FIELD);
    }

    /** Returns false, and changes nothing, unless {@code position} follows every earlier one. */
    boolean advanceTo(long position) {
        boolean isLater = position > lastPosition;
        lastPosition = Math.max(lastPosition, position);
        return isLater;
    }

    int addKey(String name) {
        keyNames.add(name);
        getAllLists.add(opLists.addList());
        return fieldsByKey.addList();
    }

    void addActivation() {
        epoch++;
    }

    void addStep(Step step, int key, int member) {
        stepPositions.add(step.position());
        stepRequestIds.add(step.requestId());
        stepMembers.add(member);
        stepKeys.add(key);
        stepEpochs.add(getEpoch());
        for (Op op : step.ops()) {
            switch (op) {
                case Op.Get get -> addFieldOp(key, get.field(), OpKind.GET, get.version());
                case Op.GetAll _ -> addOp(getAllLists.getInt(key), OpKind.GET_ALL, 0);
                case Op.AtLeast(String field, long threshold, boolean result) ->
                    addFieldOp(key, field, result ? OpKind.AT_LEAST_TRUE : OpKind.AT_LEAST_FALSE, threshold);
                case Op.Set(String field, Value.Int(long number)) -> addFieldOp(key, field, OpKind.SET_INTEGER, number);
                case Op.Set set -> {
                    addFieldOp(key, set.field(), OpKind.SET_OTHER, otherValues.size());
                    otherValues.add(set.value());
                }
                case Op.Add add -> addFieldOp(key, add.field(), OpKind.ADD, add.delta());
                case Op.Apply apply -> {
                    addFieldOp(key, apply.field(), OpKind.APPLY, applications.size());
                    applications.add(apply);
                }
                case Op.Send send -> {
                    sendSteps.add(getStepCount() - 1);
                    sendChildIds.add(send.requestId());
                }
                case Op.Emit _ -> {}
            }
        }
    }

    private void addFieldOp(int key, String name, OpKind kind, long argument) {
        int nameIndex = nameIndexes.putIfAbsent(name, names.size());
        if (nameIndex == NO_FIELD) {
            nameIndex = names.size();
            names.add(name);
        }
        int field = fieldsByKeyAndName.putIfAbsent(packIndexes(key, nameIndex), getFieldCount());
        if (field == NO_FIELD) {
            field = getFieldCount();
            fieldKeys.add(key);
            fieldNames.add(nameIndex);
            fieldLists.add(opLists.addList());
            fieldsByKey.append(key);
        }
        addOp(fieldLists.getInt(field), kind, argument);
    }

    @SuppressWarnings("EnumOrdinal")
    private void addOp(int list, OpKind kind, long argument) {
        opLists.append(list);
        opKinds = ByteArrays.grow(opKinds, getOpCount() + 1);
        opKinds[getOpCount()] = (byte) kind.ordinal();
        opArguments.add(argument);
        opSteps.add(getStepCount() - 1);
    }

    private static long packIndexes(int key, int nameIndex) {
        return (long) key << Integer.SIZE | Integer.toUnsignedLong(nameIndex);
    }

    ShardId getId() {
        return id;
    }

    /** Returns the number of activations. */
    int getEpoch() {
        return epoch;
    }

    int getKeyCount() {
        return keyNames.size();
    }

    String getKeyName(int key) {
        return keyNames.get(key);
    }

    Chains getFieldsByKey() {
        return fieldsByKey;
    }

    int getFieldCount() {
        return fieldKeys.size();
    }

    /** Returns the index of a field, or {@link #NO_FIELD} if no step names it. */
    int findField(int key, String name) {
        return fieldsByKeyAndName.get(packIndexes(key, nameIndexes.getInt(name)));
    }

    String getFieldName(int field) {
        return names.get(fieldNames.getInt(field));
    }

    String describeField(int field) {
        return id.service() + "/" + getKeyName(fieldKeys.getInt(field)) + " field '" + getFieldName(field) + "'";
    }

    int getFirstOp(int field) {
        return opLists.getFirst(fieldLists.getInt(field));
    }

    /** Returns the first {@code get_all} of the field's key. */
    int getFirstGetAll(int field) {
        return opLists.getFirst(getAllLists.getInt(fieldKeys.getInt(field)));
    }

    int getNextOp(int op) {
        return opLists.getNext(op);
    }

    int getOpCount() {
        return opSteps.size();
    }

    OpKind getKind(int op) {
        return KINDS[opKinds[op]];
    }

    long getArgument(int op) {
        return opArguments.getLong(op);
    }

    Op.Apply getApplication(int op) {
        return applications.get((int) getArgument(op));
    }

    /** Returns the value after {@code op} ran on {@code current}, or null if it is an add that does not apply. */
    @Nullable Value execute(int op, Value current, OperationEvaluator evaluator) {
        long argument = getArgument(op);
        return switch (getKind(op)) {
            case SET_INTEGER -> Value.of(argument);
            case SET_OTHER -> otherValues.get((int) argument);
            case ADD -> Arithmetic.computeSum(current, argument);
            case APPLY -> {
                Op.Apply apply = getApplication(op);
                yield evaluator.evaluate(id.service(), apply.operation(), current, apply.argument());
            }
            case GET, GET_ALL, AT_LEAST_TRUE, AT_LEAST_FALSE -> current;
        };
    }

    int getStep(int op) {
        return opSteps.getInt(op);
    }

    int getStepCount() {
        return stepPositions.size();
    }

    long getPosition(int step) {
        return stepPositions.getLong(step);
    }

    long getRequestId(int step) {
        return stepRequestIds.getLong(step);
    }

    int getMember(int step) {
        return stepMembers.getInt(step);
    }

    int getKey(int step) {
        return stepKeys.getInt(step);
    }

    int getStepEpoch(int step) {
        return stepEpochs.getInt(step);
    }

    String describeStep(int step) {
        return RequestIds.format(getRequestId(step)) + " at position " + getPosition(step) + " of " + id;
    }

    IntArrayList getSendSteps() {
        return sendSteps;
    }

    LongArrayList getSendChildIds() {
        return sendChildIds;
    }
}
