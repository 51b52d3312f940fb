package dev.untaint.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.deser.std.FromStringDeserializer;

/**
 * Reads a number, a boolean, a time, an enum or a value such as a URI of a client's input. Only {@link JsonFormat}
 * permits a number as a string, or an enum as its index. Immutable.
 */
final class ExactScalarDeserializer extends DelegatingDeserializer {
    /** These may be a number of seconds, which Jackson truncates to a long and nanoseconds. */
    static final Set<Class<?>> SECONDS_TYPES =
            Set.of(Instant.class, Duration.class, OffsetDateTime.class, ZonedDateTime.class);

    private static final int MAX_SECONDS_DIGITS = 18;
    private static final int MAX_FRACTION_DIGITS = 9;

    private final String memberName;
    private final boolean hasDeclaredShape;

    ExactScalarDeserializer(ValueDeserializer<?> delegate, String memberName, boolean hasDeclaredShape) {
        super(delegate);
        this.memberName = memberName;
        this.hasDeclaredShape = hasDeclaredShape;
    }

    String getMemberName() {
        return memberName;
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> delegate) {
        return new ExactScalarDeserializer(delegate, memberName, hasDeclaredShape);
    }

    @Override
    public ValueDeserializer<?> createContextual(DeserializationContext context, @Nullable BeanProperty property) {
        JsonFormat.Shape shape =
                findFormatOverrides(context, property, handledType()).getShape();
        return new ExactScalarDeserializer(
                super.createContextual(context, property).getDelegatee(),
                property == null ? "" : property.getName(),
                handledType().isEnum() ? shape.isNumeric() : shape == JsonFormat.Shape.STRING);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context) {
        CompleteObjectDeserializer.markPresent(context, memberName);
        if (handledType().isEnum()) {
            if (!hasDeclaredShape && parser.currentToken().isNumeric()) {
                return context.reportInputMismatch(
                        this,
                        "expected a name of the enum %s, but got a number",
                        handledType().getSimpleName());
            }
        } else if (SECONDS_TYPES.contains(handledType())) {
            if (parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT)
                    && !isExactTime(parser.getDecimalValue().stripTrailingZeros())) {
                return context.reportInputMismatch(this, "a time cannot hold %s seconds", parser.getString());
            }
        } else if (getDelegatee() instanceof FromStringDeserializer) {
            if (parser.currentToken().isNumeric() || parser.currentToken().isBoolean()) {
                return context.handleUnexpectedToken(handledType(), parser);
            }
        } else if (hasDeclaredShape && parser.hasToken(JsonToken.VALUE_STRING) && handledType() != char.class) {
            try (JsonParser content = new ExactParser(context.createParser(parser.getString()))) {
                JsonToken token = content.nextToken();
                Object value = token != null && (token.isNumeric() || token.isBoolean())
                        ? super.deserialize(content, context)
                        : null;
                return value != null && content.nextToken() == null
                        ? value
                        : context.reportInputMismatch(
                                this,
                                "the string does not hold one %s",
                                handledType().getSimpleName());
            }
        }
        // Jackson buffers the members before a type id, and reads them with a parser of its own.
        Object value = super.deserialize(parser instanceof ExactParser ? parser : new ExactParser(parser), context);
        return isFinite(value) ? value : context.reportInputMismatch(this, "expected a number, but got a string");
    }

    /** Jackson reads the strings "NaN" and "Infinity" as numbers, whatever its coercion settings are. */
    static boolean isFinite(@Nullable Object value) {
        return switch (value) {
            case Double number -> Double.isFinite(number);
            case Float number -> Float.isFinite(number);
            case OptionalDouble number -> Double.isFinite(number.orElse(0));
            case double[] numbers -> Arrays.stream(numbers).allMatch(Double::isFinite);
            case float[] numbers ->
                IntStream.range(0, numbers.length).allMatch(index -> Float.isFinite(numbers[index]));
            case null, default -> true;
        };
    }

    private static boolean isExactTime(BigDecimal seconds) {
        return seconds.scale() <= MAX_FRACTION_DIGITS && seconds.precision() - seconds.scale() <= MAX_SECONDS_DIGITS;
    }
}
