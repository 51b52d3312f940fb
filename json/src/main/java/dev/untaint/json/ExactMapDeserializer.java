package dev.untaint.json;

import java.math.BigDecimal;
import java.util.Map;
import tools.jackson.core.JsonParser;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.std.DelegatingDeserializer;

/** Checks the keys of a client's map that are not strings: {@code 1} and {@code 01} would be one entry. Immutable. */
final class ExactMapDeserializer extends DelegatingDeserializer {
    ExactMapDeserializer(ValueDeserializer<?> delegate) {
        super(delegate);
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> delegate) {
        return new ExactMapDeserializer(delegate);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context) {
        TokenStreamContext object = parser.streamReadContext();
        Map<?, ?> map = (Map<?, ?>) super.deserialize(parser, context);
        if (map.size() < object.getEntryCount()) {
            context.reportInputMismatch(this, "two members of an object give the same map key");
        }
        if (map.keySet().stream().anyMatch(key -> key instanceof BigDecimal number && !ExactParser.isInRange(number))) {
            context.reportInputMismatch(this, ExactParser.RANGE_MESSAGE);
        }
        return map;
    }
}
