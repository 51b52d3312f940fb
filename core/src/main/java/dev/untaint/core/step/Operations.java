package dev.untaint.core.step;

import dev.untaint.core.record.Value;
import java.util.List;

/** The operations that a service defines. Any thread may call it. */
public interface Operations {
    boolean hasOperation(String name);

    /** Returns the result of a known operation. It is pure. */
    Value applyOperation(String name, Value current, Value argument);

    /** Returns the hashed member names of a known operation's result, or none if that is not canonical JSON. */
    default List<Long> getSchema(String name) {
        return List.of();
    }

    /**
     * Repeats an operation whose record has a schema. It throws {@link LaterVersionException} if the version with
     * {@code recordedSchema} could have encoded the result differently.
     */
    default Value reapplyWithSchema(String name, Value current, Value argument, List<Long> recordedSchema) {
        return applyOperation(name, current, argument);
    }
}
