package dev.untaint.core.step;

import dev.untaint.core.record.Value;

/** The operations that a service defines. Any thread may call it. */
public interface Operations {
    boolean hasOperation(String name);

    /** Returns the result of a known operation. It is pure. */
    Value applyOperation(String name, Value current, Value argument);
}
