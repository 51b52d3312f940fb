package dev.untaint.json;

import dev.untaint.api.Utf8;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.core.sym.PropertyNameMatcher;
import tools.jackson.core.util.JsonParserDelegate;

/**
 * Refuses strings that are not Unicode, numbers whose exponent would make arithmetic on them take seconds, and numbers
 * that lose digits as a floating-point value. Not thread-safe.
 */
final class ExactParser extends JsonParserDelegate {
    private static final int MAX_SCALE = 1_000;
    static final String RANGE_MESSAGE = "the exponent of a number exceeds its limit of " + MAX_SCALE;

    /** A double keeps this many digits. */
    private static final int DOUBLE_DIGITS = 15;

    ExactParser(JsonParser parser) {
        super(parser);
    }

    static boolean isInRange(BigDecimal number) {
        return Math.abs((long) number.scale()) <= MAX_SCALE;
    }

    @Override
    public @Nullable JsonToken nextToken() {
        JsonToken token = delegate.nextToken();
        if (token == JsonToken.VALUE_STRING || token == JsonToken.PROPERTY_NAME) {
            if (Utf8.findUnpairedSurrogate(getString(), 0) >= 0) {
                throw new StreamReadException(this, "a string has an unpaired surrogate");
            }
        } else if (token == JsonToken.VALUE_NUMBER_FLOAT) {
            parseDecimal();
        }
        return token;
    }

    // The superclass passes these on, so they would bypass nextToken.

    @Override
    public @Nullable JsonToken nextValue() {
        JsonToken token = nextToken();
        return token == JsonToken.PROPERTY_NAME ? nextToken() : token;
    }

    @Override
    public @Nullable String nextName() {
        return nextToken() == JsonToken.PROPERTY_NAME ? currentName() : null;
    }

    @Override
    public int nextNameMatch(PropertyNameMatcher matcher) {
        nextToken();
        return currentNameMatch(matcher);
    }

    @Override
    public @Nullable String nextStringValue() {
        return nextToken() == JsonToken.VALUE_STRING ? getString() : null;
    }

    /** Jackson maps 128 to 255 to negative bytes. */
    @Override
    public byte getByteValue() {
        byte value = delegate.getByteValue();
        requireExact(value == getIntValue(), "byte");
        return value;
    }

    /** The digits must be those of the double's shortest form, or of its exact value after rounding. */
    @Override
    public double getDoubleValue() {
        double value = delegate.getDoubleValue();
        if (getStringLength() > DOUBLE_DIGITS || Double.isInfinite(value) || Math.abs(value) < Double.MIN_NORMAL) {
            BigDecimal number = parseDecimal();
            requireExact(
                    Double.isFinite(value)
                            && (number.compareTo(BigDecimal.valueOf(value)) == 0
                                    || number.compareTo(new BigDecimal(
                                                    value, new MathContext(number.precision(), RoundingMode.HALF_EVEN)))
                                            == 0),
                    "double");
        }
        return value;
    }

    @Override
    public Number getNumberValue() {
        Number value = delegate.getNumberValue();
        return value instanceof Double ? (Number) getDoubleValue() : value;
    }

    /** Most clients have only doubles, so a fraction is rounded. */
    @Override
    public float getFloatValue() {
        float value = delegate.getFloatValue();
        BigDecimal number = parseDecimal();
        requireExact(
                Float.isFinite(value)
                        && (value == 0) == (number.signum() == 0)
                        && (hasToken(JsonToken.VALUE_NUMBER_FLOAT) || number.compareTo(new BigDecimal(value)) == 0),
                "float");
        return value;
    }

    /** Parses the text, because {@code getDecimalValue} would turn a later {@code -0.0} into {@code 0.0}. */
    private BigDecimal parseDecimal() {
        try {
            BigDecimal number = new BigDecimal(getStringCharacters(), getStringOffset(), getStringLength());
            if (isInRange(number)) {
                return number;
            }
        } catch (NumberFormatException exponentOverflow) {
            throw new StreamReadException(this, RANGE_MESSAGE, exponentOverflow);
        }
        throw new StreamReadException(this, RANGE_MESSAGE);
    }

    private void requireExact(boolean isExact, String typeName) {
        if (!isExact) {
            throw new StreamReadException(this, "a " + typeName + " cannot hold the number " + getString());
        }
    }
}
