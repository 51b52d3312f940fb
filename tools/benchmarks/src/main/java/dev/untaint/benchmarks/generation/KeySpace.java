package dev.untaint.benchmarks.generation;

import dev.untaint.api.Field;
import dev.untaint.api.ValueType;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The fields of those keys of a service that differ only in their trailing number, such as {@code s12} and {@code s7}.
 * Dense arrays take a tenth of the memory of maps. Thread-safe.
 */
final class KeySpace {
    static final int MAX_KEY_COUNT = 1 << 28;

    private volatile FieldColumn[] columns = {};

    /** Returns whether {@code key} is an order's or a dispute's. No request reads those after it has written them. */
    static boolean isWrittenOnce(String key) {
        return (key.charAt(0) == 'o' || key.charAt(0) == 'd') && isDigit(key.charAt(1));
    }

    /** Returns the number at the end of {@code key}, or 0. */
    static int parseNumber(String key) {
        int number = 0;
        for (int index = 1; index < key.length(); index++) {
            char character = key.charAt(index);
            number = isDigit(character) ? number * 10 + character - '0' : 0;
        }
        return Objects.checkIndex(number, MAX_KEY_COUNT);
    }

    FieldColumn getColumn(Field<?> field) {
        FieldColumn column = findColumn(field.name());
        return column != null ? column : addColumn(field);
    }

    List<FieldColumn> getColumns() {
        return List.of(columns);
    }

    private @Nullable FieldColumn findColumn(String name) {
        for (FieldColumn column : columns) {
            if (column.name.equals(name)) {
                return column;
            }
        }
        return null;
    }

    private synchronized FieldColumn addColumn(Field<?> field) {
        FieldColumn column = findColumn(field.name());
        if (column == null) {
            column = new FieldColumn(field.name(), field.type().encoding() == ValueType.Encoding.STRING);
            FieldColumn[] extended = Arrays.copyOf(columns, columns.length + 1);
            extended[columns.length] = column;
            columns = extended;
        }
        return column;
    }

    private static boolean isDigit(char character) {
        return character >= '0' && character <= '9';
    }
}
