package dev.untaint.api;

/** A reference to a handler that only reads. */
public record QueryRef<I, O>(String service, String name, Class<I> inputType, Class<O> outputType)
        implements HandlerRef<I, O> {
    /** Returns a reference to a query handler without input. */
    public static <O> QueryRef<Void, O> of(String service, String name, Class<O> outputType) {
        return new QueryRef<>(service, name, Void.class, outputType);
    }

    /** Returns a reference to a query handler. */
    public static <I, O> QueryRef<I, O> of(String service, String name, Class<I> inputType, Class<O> outputType) {
        return new QueryRef<>(service, name, inputType, outputType);
    }
}
