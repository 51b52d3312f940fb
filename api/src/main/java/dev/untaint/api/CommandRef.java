package dev.untaint.api;

/** A reference to a handler that may write, send and emit. */
public record CommandRef<I, O>(String service, String name, Class<I> inputType, Class<O> outputType)
        implements HandlerRef<I, O> {
    /** Returns a reference to a command handler without output. */
    public static <I> CommandRef<I, Void> of(String service, String name, Class<I> inputType) {
        return new CommandRef<>(service, name, inputType, Void.class);
    }

    /** Returns a reference to a command handler. */
    public static <I, O> CommandRef<I, O> of(String service, String name, Class<I> inputType, Class<O> outputType) {
        return new CommandRef<>(service, name, inputType, outputType);
    }
}
