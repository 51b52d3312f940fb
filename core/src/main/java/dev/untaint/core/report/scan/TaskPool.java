package dev.untaint.core.report.scan;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Lends each task of a scan an object that an earlier task has used. It has one per thread at most. Thread-safe. */
public final class TaskPool<T> {
    private final Supplier<T> factory;
    private final List<T> idleObjects = new ArrayList<>();

    public TaskPool(Supplier<T> factory) {
        this.factory = factory;
    }

    /** Runs {@code task} on the calling thread. If it throws, its object is discarded. */
    public void runTask(Consumer<T> task) {
        T object = acquireObject();
        task.accept(object);
        synchronized (this) {
            idleObjects.add(object);
        }
    }

    /** Call it after the last task. */
    public synchronized List<T> listObjects() {
        return List.copyOf(idleObjects);
    }

    private synchronized T acquireObject() {
        return idleObjects.isEmpty() ? factory.get() : idleObjects.removeLast();
    }
}
