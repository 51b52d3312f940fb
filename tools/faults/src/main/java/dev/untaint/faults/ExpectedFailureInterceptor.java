package dev.untaint.faults;

import java.lang.reflect.Method;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Implements {@link ExpectedFailure}. */
final class ExpectedFailureInterceptor implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<@Nullable Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        requireFailure(
                invocation,
                method.getExecutable().getAnnotation(ExpectedFailure.class).message());
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<@Nullable Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        interceptTestMethod(invocation, method, context);
    }

    static void requireFailure(Invocation<@Nullable Void> invocation, String messagePattern) throws Throwable {
        try {
            invocation.proceed();
        } catch (Throwable failure) {
            if (Pattern.compile(messagePattern, Pattern.DOTALL)
                    .matcher(String.valueOf(failure.getMessage()))
                    .find()) {
                throw new TestAbortedException("known issue: " + failure.getMessage(), failure);
            }
            throw failure;
        }
        throw new AssertionError("the test passes: remove @ExpectedFailure, and its known issue from README.md");
    }
}
