package dev.untaint.server.admin.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimeTextTest {
    private static final Instant NOW = Instant.parse("2027-01-07T12:00:00Z");

    private final TimeText parser = new TimeText(NOW, LocalTime.MIN);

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
        "'Jan 07, 2027 @ 10:00:00.123 UTC', 2027-01-07T10:00:00.123Z",
        "'Thu Jan  7 10:00:00 UTC 2027', 2027-01-07T10:00:00Z",
        "'Thu Jan  7 10:00:00 AM UTC 2027', 2027-01-07T10:00:00Z",
        "'Thu Jan 7 11:00:00 2027 +0100', 2027-01-07T10:00:00Z",
        "'January 07, 2027, 11:00:00 (UTC+01:00)', 2027-01-07T10:00:00Z",
        "'Thu, 07 Jan 2027 10:00:00 GMT', 2027-01-07T10:00:00Z",
        "'Thu Jan 07 2027 11:00:00 GMT+0100 (Central European Standard Time)', 2027-01-07T10:00:00Z",
        "'2027-01-07 11:00:00.123 +0100 CET', 2027-01-07T10:00:00.123Z",
        "'2027-01-07T11:00+01:00[Europe/Paris]', 2027-01-07T10:00:00Z",
        "'[07/Jan/2027:10:00:00 +0000]', 2027-01-07T10:00:00Z",
        "'20270107T100000Z', 2027-01-07T10:00:00Z",
        "'1799316000.123', 2027-01-07T10:00:00.123Z",
        "'1799316000123000000', 2027-01-07T10:00:00.123Z",
        "'now-2h', 2027-01-07T10:00:00Z",
        "5h ago, 2027-01-07T07:00:00Z",
        "2 days ago, 2027-01-05T12:00:00Z"
    })
    void parsesAnUnambiguousTime(String text, Instant expected) {
        assertThat(parser.parse(text)).isEqualTo(expected);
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
                "Thu Jan  7 10:00:00 CST 2027",
                "Jan 7, 2027 @ 10:00:00.123",
                "17993160001",
                "2027-02-30 UTC",
                "2026-10-25 02:30 Europe/Paris",
                "2027-01-07 10:00 Mars/Olympus"
            })
    void refusesAnAmbiguousOrInvalidTime(String text) {
        assertThatExceptionOfType(DateTimeException.class).isThrownBy(() -> parser.parse(text));
    }

    @Test
    void readsADateAloneAsTheEndOfThatDay() {
        assertThat(new TimeText(NOW, LocalTime.MAX).parse("2027-01-07 Europe/Paris"))
                .isEqualTo("2027-01-07T22:59:59.999999999Z");
    }
}
