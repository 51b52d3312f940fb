package dev.untaint.benchmarks.generation;

import dev.untaint.model.record.Op;
import dev.untaint.model.record.Value;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One operation of a handler. It is created with the value that the handler saw, which may be stale, and learns the
 * true one when it is applied. It passes from thread to thread with its {@link Execution}.
 */
final class Access {
    enum Kind {
        GET,
        AT_LEAST,
        PUT,
        ADD,
        APPLY,
        /** An op without a field. */
        OTHER
    }

    /** The key number of a key whose fields are not kept, and are therefore absent before each access. */
    static final int NOT_STORED = -1;

    /** The threshold, the delta, or the integer after a put or an apply. */
    long operand = FieldColumn.ABSENT;

    /** The string after a put. */
    @Nullable String text;

    /** The op, if it cannot change without invalidating the execution. */
    @Nullable Op fixedOp;

    private final Kind kind;
    private final FieldColumn column;
    private final int keyNumber;
    private long integerBefore = FieldColumn.ABSENT;
    private @Nullable String stringBefore;

    Access(Kind kind, FieldColumn column, int keyNumber) {
        this.kind = kind;
        this.column = column;
        this.keyNumber = keyNumber;
        // A blind write loads too, which takes the cache miss off the thread that applies all accesses.
        loadValue();
    }

    /** Returns the value before this access: a {@code Long}, a {@code String} or null. */
    @Nullable Object getValue() {
        return integerBefore == FieldColumn.ABSENT ? stringBefore : (Object) integerBefore;
    }

    boolean isOnField(String name) {
        return column.name.equals(name);
    }

    boolean isAtLeastOperand() {
        return getIntegerOrZero() >= operand;
    }

    /** Returns false, and changes no field, if the handler would now observe something else. */
    boolean apply() {
        long seenInteger = integerBefore;
        String seenString = stringBefore;
        boolean seenResult = isAtLeastOperand();
        loadValue();
        boolean valid = switch (kind) {
            case GET, APPLY -> seenInteger == integerBefore && Objects.equals(seenString, stringBefore);
            case AT_LEAST -> seenResult == isAtLeastOperand();
            case PUT, ADD, OTHER -> true;
        };
        if (valid) {
            storeValue(kind == Kind.ADD ? Math.addExact(getIntegerOrZero(), operand) : operand, text);
        }
        return valid;
    }

    void rollBack() {
        storeValue(integerBefore, stringBefore);
    }

    /** Returns the op of the step at {@code position}. Call it once, after {@link #apply}, in the stream's order. */
    Op createOp(long position) {
        if (isStoredWrite()) {
            column.setVersion(keyNumber, position);
        }
        return switch (kind) {
            case GET -> new Op.Get(column.name, keyNumber == NOT_STORED ? 0 : column.getVersion(keyNumber));
            case AT_LEAST -> new Op.AtLeast(column.name, operand, isAtLeastOperand());
            case PUT -> new Op.Put(column.name, encode(getValue()), encode(text == null ? (Object) operand : text));
            case ADD -> new Op.Add(column.name, encode(getValue()), operand);
            case APPLY, OTHER -> Objects.requireNonNull(fixedOp);
        };
    }

    /** Returns the op of a query's step, which has no version. */
    Op createQueryOp() {
        return kind == Kind.GET ? new Op.Get(column.name, 0) : createOp(0);
    }

    static Value encode(@Nullable Object value) {
        return switch (value) {
            case null -> Value.ABSENT;
            case Long integer -> new Value.Int(integer);
            default -> new Value.Bytes(((String) value).getBytes(StandardCharsets.UTF_8));
        };
    }

    private long getIntegerOrZero() {
        return integerBefore == FieldColumn.ABSENT ? 0 : integerBefore;
    }

    private boolean isStoredWrite() {
        return keyNumber != NOT_STORED && (kind == Kind.PUT || kind == Kind.ADD || kind == Kind.APPLY);
    }

    private void loadValue() {
        if (keyNumber != NOT_STORED && column.holdsStrings) {
            stringBefore = column.getString(keyNumber);
        } else if (keyNumber != NOT_STORED) {
            integerBefore = column.getInteger(keyNumber);
        }
    }

    private void storeValue(long integer, @Nullable String string) {
        if (isStoredWrite() && column.holdsStrings) {
            column.setString(keyNumber, string);
        } else if (isStoredWrite()) {
            column.setInteger(keyNumber, integer);
        }
    }
}
