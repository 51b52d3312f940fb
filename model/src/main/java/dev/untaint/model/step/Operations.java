package dev.untaint.model.step;

import dev.untaint.model.record.Op;
import dev.untaint.model.record.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The operations that a service defines. Any thread may call it. */
public interface Operations {
    boolean hasOperation(String name);

    /** Returns the result of a known operation. It is pure. */
    Value applyOperation(String name, Value current, Value argument);

    /** Applies a known operation in a step. {@code recordedWrite} is that of {@link KeyView#findRecordedWrite}. */
    default Op.Apply createApply(
            String field, Value current, String name, Value argument, Op.@Nullable Write recordedWrite) {
        return Op.Apply.createNew(
                field, current, name, argument, applyOperation(name, current, argument), getSchema(name));
    }

    /** Returns the hashed members of a known operation's value and argument, or none if both are scalars. */
    default List<Long> getSchema(String name) {
        return List.of();
    }

    /** Throws {@link LaterVersionException} if a member had another type in the version with {@code recordedSchema}. */
    default void checkTypes(String name, List<Long> recordedSchema) {}

    /**
     * Repeats an operation whose record has a schema. It throws {@link LaterVersionException} if the version with
     * {@code recordedSchema} could have encoded the result differently.
     */
    default Value reapplyWithSchema(String name, Value current, Value argument, List<Long> recordedSchema) {
        return applyOperation(name, current, argument);
    }
}
