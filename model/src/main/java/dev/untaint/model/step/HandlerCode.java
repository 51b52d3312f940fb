package dev.untaint.model.step;

import org.jspecify.annotations.Nullable;

/** The handlers of one version of a service. Any thread may call it. */
public interface HandlerCode {
    /** Identifies the code, for the history. */
    default String getVersion() {
        return "";
    }

    /** Returns null if this version has no handler {@code name}. */
    @Nullable HandlerInfo findHandler(String name);

    /** Runs a known handler for a replay, on the thread of a {@link HandlerBatch}, until it gets no further step. */
    void runHandler(Invocation invocation, StepDriver driver);
}
