package dev.untaint.json;

import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.KeyDeserializer;

/** Reads a numeric map key of a client's input. Jackson maps 128 to 255 to negative bytes, and 1e400 to infinity. */
final class ExactKeyDeserializer extends KeyDeserializer {
    private final KeyDeserializer delegate;

    ExactKeyDeserializer(KeyDeserializer delegate) {
        this.delegate = delegate;
    }

    @Override
    public Object deserializeKey(String name, DeserializationContext context) {
        Object key = delegate.deserializeKey(name, context);
        if (!ExactScalarDeserializer.isFinite(key) || (key instanceof Byte value && value < 0 && !name.contains("-"))) {
            context.reportInputMismatch(
                    key.getClass(),
                    "a map key of type %s cannot hold '%s'",
                    key.getClass().getSimpleName(),
                    name);
        }
        return key;
    }
}
