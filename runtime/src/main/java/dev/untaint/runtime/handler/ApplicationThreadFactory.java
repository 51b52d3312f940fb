package dev.untaint.runtime.handler;

import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/**
 * Creates threads for the application's code that inherit no thread locals. The JDK would give such threads the system
 * class loader as their context class loader, which cannot see the classes in a nested jar.
 */
final class ApplicationThreadFactory implements ThreadFactory {
    private final ThreadFactory delegate;
    private final @Nullable ClassLoader contextClassLoader;

    ApplicationThreadFactory(Thread.Builder builder, @Nullable ClassLoader contextClassLoader) {
        delegate = builder.inheritInheritableThreadLocals(false).factory();
        this.contextClassLoader = contextClassLoader;
    }

    @Override
    public Thread newThread(Runnable task) {
        Thread thread = delegate.newThread(task);
        thread.setContextClassLoader(contextClassLoader);
        return thread;
    }
}
