package dev.untaint.api;

/**
 * A typed reference to a handler, shared by the service that implements it and its callers. Inputs and outputs travel
 * as JSON; {@code Void.class} stands for none.
 */
public sealed interface HandlerRef<I, O> permits QueryRef, CommandRef {
    /** Returns the name of the service. */
    String service();

    /** Returns the name of the handler. */
    String name();

    /** Returns the class of the input. */
    Class<I> inputType();

    /** Returns the class of the output. */
    Class<O> outputType();
}
