package dev.untaint.cli.selector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine.TypeConversionException;

class TimeConverterTest {
    private final TimeConverter converter =
            new TimeConverter(Clock.fixed(Instant.parse("2027-01-07T12:00:00Z"), ZoneOffset.UTC));

    @ParameterizedTest
    @CsvSource({
        "2027-01-07T10:00:00.123Z, 2027-01-07T10:00:00.123Z",
        "2027-01-07T11:00:00+01:00, 2027-01-07T10:00:00Z",
        "2027-01-07 11:00 Europe/Paris, 2027-01-07T10:00:00Z",
        "2027-01-07 utc, 2027-01-07T00:00:00Z",
        "'Thursday, January 7th, 2027 at 2:30 PM UTC', 2027-01-07T14:30:00Z",
        "7 jan 2027 9:05 +1, 2027-01-07T08:05:00Z",
        "07/Jan/2027:10:00:00 +0000, 2027-01-07T10:00:00Z",
        "2027/1/7 12am UTC, 2027-01-07T00:00:00Z",
        "13.01.2027 10:00 UTC, 2027-01-13T10:00:00Z",
        "01/13/2027 10:00 GMT-05:00, 2027-01-13T15:00:00Z",
        "'2027-01-07 10:00:00,5Z', 2027-01-07T10:00:00.500Z",
        "yesterday 23:00 America/New_York, 2027-01-07T04:00:00Z",
        "1799316000, 2027-01-07T10:00:00Z",
        "1799316000123, 2027-01-07T10:00:00.123Z",
        "5h ago, 2027-01-07T07:00:00Z",
        "2 days ago, 2027-01-05T12:00:00Z"
    })
    void parsesAnUnambiguousTime(String text, Instant expected) {
        assertThat(converter.convert(text)).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "01/07/2027",
                "01/07/2027 10:00 UTC",
                "1/7/27 10:00 UTC",
                "2027-01-07",
                "Monday 7 Jan 2027 10:00 UTC",
                "2027-01-07 13:00 PM UTC",
                "2027-01-07 10:00",
                "2027-01-07 10:00 CST",
                "2027-02-30 UTC",
                "2026-10-25 02:30 Europe/Paris",
                "2027-01-07 10:00 Mars/Olympus"
            })
    void refusesAnAmbiguousOrInvalidTime(String text) {
        assertThatExceptionOfType(TypeConversionException.class)
                .isThrownBy(() -> converter.convert(text))
                .withMessageContaining(text);
    }

    @Test
    void refusesADateWithoutATimeAsTheEndOfARange() {
        assertThatExceptionOfType(TypeConversionException.class)
                .isThrownBy(() -> new TimeConverter.End().convert("2027-01-07 UTC"))
                .withMessageContaining("time of day");
    }
}
