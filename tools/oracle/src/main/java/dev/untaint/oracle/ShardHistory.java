package dev.untaint.oracle;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One shard's stream, ordered by key and then by position, so that a fold reads consecutive memory. Steps, operations
 * and fields are numbered in that order, and a key's fields in the order of their name indexes. The operations of each
 * field, and the {@code get_all}s of each key, are linked. Immutable.
 */
final class ShardHistory {
    static final int NO_FIELD = -1;

    private final ShardRecords records;
    private final RequestTable requests;

    /** Each of these has one more element than there are keys. */
    private final int[] keyFirstSteps;

    private final int[] keyFirstFields;

    private final Column keyFirstGetAlls = new Column();
    private final Column fieldKeys = new Column();
    private final Column fieldFirstOps = new Column();
    private final Column opSteps = new Column();

    /** The distance to the next operation of the same list, or 0 for the last one. */
    private final Column opDistances = new Column();

    ShardHistory(ShardRecords records, RequestTable requests) {
        this.records = records;
        this.requests = requests;
        keyFirstSteps = new int[getKeyCount() + 1];
        keyFirstFields = new int[getKeyCount() + 1];
        linkOps(sortByKey());
    }

    /** Reorders the columns with a counting sort, and returns the first operation of each key. */
    private int[] sortByKey() {
        int[] keyFirstOps = new int[getKeyCount() + 1];
        for (int step = 0; step < getStepCount(); step++) {
            int key = records.stepKeys.getInt(step);
            keyFirstSteps[key + 1]++;
            keyFirstOps[key + 1] += records.stepOpCounts.getInt(step);
        }
        for (int key = 0; key < getKeyCount(); key++) {
            keyFirstSteps[key + 1] += keyFirstSteps[key];
            keyFirstOps[key + 1] += keyFirstOps[key];
        }
        int[] nextSteps = keyFirstSteps.clone();
        int[] nextOps = keyFirstOps.clone();
        int[] stepDestinations = new int[getStepCount()];
        int[] opDestinations = new int[records.opHeaders.size()];
        int op = 0;
        for (int step = 0; step < stepDestinations.length; step++) {
            int key = records.stepKeys.getInt(step);
            stepDestinations[step] = nextSteps[key]++;
            for (int count = records.stepOpCounts.getInt(step); count > 0; count--) {
                opDestinations[op++] = nextOps[key]++;
            }
        }
        records.stepKeys.clear();
        records.stepPositions.permute(stepDestinations);
        records.stepRequests.permute(stepDestinations);
        records.stepOpCounts.permute(stepDestinations);
        records.opHeaders.permute(opDestinations);
        records.opArguments.permute(opDestinations);
        for (int step = 0; step < stepDestinations.length; step++) {
            for (int count = records.stepOpCounts.getInt(step); count > 0; count--) {
                opSteps.add(step);
            }
        }
        records.stepOpCounts.clear();
        return keyFirstOps;
    }

    private void linkOps(int[] keyFirstOps) {
        int[] firstOpsByName = new int[records.fieldNames.size()];
        Arrays.fill(firstOpsByName, Chains.END);
        IntArrayList names = new IntArrayList();
        int[] distances = new int[0];
        for (int key = 0; key < getKeyCount(); key++) {
            int firstOp = keyFirstOps[key];
            int opCount = keyFirstOps[key + 1] - firstOp;
            distances = IntArrays.grow(distances, opCount, 0);
            for (int op = firstOp + opCount - 1; op >= firstOp; op--) {
                int name = records.getNameIndex(op);
                boolean isLast = firstOpsByName[name] == Chains.END;
                if (isLast && name != ShardRecords.NO_NAME) {
                    names.add(name);
                }
                distances[op - firstOp] = isLast ? 0 : firstOpsByName[name] - op;
                firstOpsByName[name] = op;
            }
            for (int index = 0; index < opCount; index++) {
                opDistances.add(distances[index]);
            }
            keyFirstGetAlls.add(firstOpsByName[ShardRecords.NO_NAME]);
            firstOpsByName[ShardRecords.NO_NAME] = Chains.END;
            names.unstableSort(null);
            for (int index = 0; index < names.size(); index++) {
                fieldKeys.add(key);
                fieldFirstOps.add(firstOpsByName[names.getInt(index)]);
                firstOpsByName[names.getInt(index)] = Chains.END;
            }
            names.clear();
            keyFirstFields[key + 1] = getFieldCount();
        }
    }

    ShardId getId() {
        return records.id;
    }

    int getKeyCount() {
        return records.keyNames.size();
    }

    String getKeyName(int key) {
        return records.keyNames.get(key);
    }

    /** A key's steps end at the first step of {@code key + 1}, which may be the key count. */
    int getFirstStep(int key) {
        return keyFirstSteps[key];
    }

    /** A key's fields end at the first field of {@code key + 1}, which may be the key count. */
    int getFirstField(int key) {
        return keyFirstFields[key];
    }

    int getFieldCount() {
        return fieldKeys.size();
    }

    /** Returns the index of a field, or {@link #NO_FIELD} if no step names it. */
    int findField(int key, String name) {
        int nameIndex = records.nameIndexes.getOrDefault(name, ShardRecords.NO_NAME);
        int low = keyFirstFields[key];
        int high = keyFirstFields[key + 1];
        while (low < high) {
            int field = (low + high) >>> 1;
            int fieldNameIndex = records.getNameIndex(getFirstOp(field));
            if (fieldNameIndex == nameIndex) {
                return field;
            } else if (fieldNameIndex < nameIndex) {
                low = field + 1;
            } else {
                high = field;
            }
        }
        return NO_FIELD;
    }

    String getFieldName(int field) {
        return records.fieldNames.get(records.getNameIndex(getFirstOp(field)));
    }

    String describeField(int field) {
        return getId().service() + "/" + getKeyName(fieldKeys.getInt(field)) + " field '" + getFieldName(field) + "'";
    }

    int getFirstOp(int field) {
        return fieldFirstOps.getInt(field);
    }

    /** Returns the first {@code get_all} of the field's key, or {@link Chains#END}. */
    int getFirstGetAll(int field) {
        return keyFirstGetAlls.getInt(fieldKeys.getInt(field));
    }

    /** Returns the next operation of the same list, or {@link Chains#END}. */
    int getNextOp(int op) {
        int distance = opDistances.getInt(op);
        return distance == 0 ? Chains.END : op + distance;
    }

    int getOpCount() {
        return opSteps.size();
    }

    OpKind getKind(int op) {
        return records.getKind(op);
    }

    long getArgument(int op) {
        return records.opArguments.get(op);
    }

    Value getOtherValue(int op) {
        return records.otherValues.get((int) getArgument(op));
    }

    Op.Apply getApplication(int op) {
        return records.applications.get((int) getArgument(op));
    }

    Op.DerivedRead getDerivedRead(int op) {
        return records.derivedReads.get((int) getArgument(op));
    }

    /** Returns the value after {@code op} ran on {@code current}, or null if it is an add that does not apply. */
    @Nullable Value execute(int op, Value current, OperationEvaluator evaluator) {
        long argument = getArgument(op);
        return switch (getKind(op)) {
            case SET_INTEGER -> Value.of(argument);
            case SET_OTHER -> getOtherValue(op);
            case ADD -> Arithmetic.computeSum(current, argument);
            case APPLY -> {
                Op.Apply apply = getApplication(op);
                yield evaluator.evaluate(getId().service(), apply.operation(), current, apply.argument());
            }
            case GET, DERIVED_READ, GET_ALL, AT_LEAST_TRUE, AT_LEAST_FALSE -> current;
        };
    }

    int getStep(int op) {
        return opSteps.getInt(op);
    }

    int getStepCount() {
        return records.stepPositions.size();
    }

    long getPosition(int step) {
        return records.stepPositions.get(step);
    }

    /** Returns the index of the step's request in the {@link RequestTable}. */
    int getRequest(int step) {
        return records.stepRequests.getInt(step);
    }

    boolean isReconciler(int step) {
        return records.reconcilerPositions.contains(getPosition(step));
    }

    int getMember(int step) {
        return requests.getMember(getRequest(step));
    }

    LongArrayList getActivationPositions() {
        return records.activationPositions;
    }

    int getStepEpoch(int step) {
        long position = getPosition(step);
        int epoch = 0;
        while (epoch < records.getEpoch() && records.activationPositions.getLong(epoch) < position) {
            epoch++;
        }
        return epoch;
    }

    String describeStep(int step) {
        return records.describeStep(requests.getRequestId(getRequest(step)), getPosition(step));
    }

    int getSendCount() {
        return records.childIds.size();
    }

    int getSenderRequest(int send) {
        return records.senderRequests.getInt(send);
    }

    long getChildId(int send) {
        return records.childIds.get(send);
    }
}
