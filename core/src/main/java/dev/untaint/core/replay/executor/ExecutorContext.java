package dev.untaint.core.replay.executor;

import dev.untaint.core.step.CallTarget;
import dev.untaint.core.step.Limits;
import dev.untaint.core.step.ServiceCode;
import java.util.function.Consumer;

/** See the constructor of {@link ReplayExecutor}. */
record ExecutorContext(ServiceCode code, Limits limits, Consumer<CallTarget> checkTarget) {}
