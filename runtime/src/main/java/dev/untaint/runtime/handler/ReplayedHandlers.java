package dev.untaint.runtime.handler;

import dev.untaint.api.HandlerDefinition;
import dev.untaint.api.HandlerOption;
import dev.untaint.api.Service;
import dev.untaint.model.step.HandlerCode;
import dev.untaint.model.step.HandlerInfo;
import dev.untaint.model.step.Invocation;
import dev.untaint.model.step.StepDriver;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs the handlers of {@code version} for replays, with the effect types of the {@code present} one. A replayed call
 * counts against {@code callMemory}, but never waits for memory or fails for lack of it. Thread-safe.
 */
record ReplayedHandlers(
        Service present, Service version, ContextTickets tickets, CallMemory callMemory, HandlerInvoker invoker)
        implements HandlerCode {
    @Override
    public String getVersion() {
        return version.version();
    }

    @Override
    public @Nullable HandlerInfo findHandler(String name) {
        HandlerDefinition<?, ?> definition = version.handlers().get(name);
        return definition == null
                ? null
                : new HandlerInfo(
                        definition instanceof HandlerDefinition.Query,
                        false,
                        definition.options().contains(HandlerOption.RESUBMITTABLE));
    }

    @Override
    public void runHandler(Invocation invocation, StepDriver driver) {
        HandlerDefinition<?, ?> definition =
                Objects.requireNonNull(version.handlers().get(invocation.handler()));
        try (CallMemory.Account memory = callMemory.openChildAccount(invocation.handler(), invocation.callPath())) {
            ReplayedSteps steps = new ReplayedSteps(driver);
            var context = new HandlerContext(present, invocation, steps, tickets, memory);
            steps.endStep(ScopedValue.where(ValueCodec.ON_LATER_VERSION, steps::deferAtEndOfStep)
                    .where(PassedValues.ON_REFUSAL, driver::onValueRefused)
                    .call(() -> invoker.invoke(definition, invocation, memory, context)));
        }
    }
}
