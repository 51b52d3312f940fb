package dev.untaint.server.admin.format;

import java.util.function.Function;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.module.SimpleModule;

/**
 * Reads an optional number only from a JSON number. Jackson reads a blank string as an absent number even without
 * coercion of scalars, and an absent bound is no bound.
 */
final class StrictNumbers {
    private StrictNumbers() {}

    static SimpleModule createModule() {
        return new SimpleModule()
                .addDeserializer(Long.class, createDeserializer(Long.class, JsonParser::getLongValue))
                .addDeserializer(Integer.class, createDeserializer(Integer.class, JsonParser::getIntValue))
                .addDeserializer(Double.class, createDeserializer(Double.class, JsonParser::getDoubleValue));
    }

    private static <T> ValueDeserializer<T> createDeserializer(Class<T> type, Function<JsonParser, T> readNumber) {
        return new ValueDeserializer<>() {
            @Override
            public T deserialize(JsonParser parser, DeserializationContext context) {
                boolean isValid = parser.hasToken(JsonToken.VALUE_NUMBER_INT)
                        || (type == Double.class && parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT));
                return isValid ? readNumber.apply(parser) : type.cast(context.handleUnexpectedToken(type, parser));
            }
        };
    }
}
