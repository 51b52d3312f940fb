package dev.untaint.server.admin.input;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses a time as people type it, and refuses one that could mean two instants, since it decides what is undone. */
public final class TimeText {
    private static final int MAX_LENGTH = 200;
    private static final Pattern RELATIVE =
            Pattern.compile("(?i)(\\d{1,6}) ?(s|secs?|seconds?|m|mins?|minutes?|h|hrs?|hours?|d|days?|w|weeks?) ago");

    /** Unix seconds with an optional fraction, or milliseconds, microseconds or nanoseconds. */
    private static final Pattern EPOCH =
            Pattern.compile("@?(?<second>1\\d{9})(?:[.,](?=\\d)|(?=(?:\\d{3})*$))(?<fraction>\\d{1,9})?");

    private record Rewrite(Pattern pattern, String replacement) {
        Rewrite(String pattern, String replacement) {
            this(Pattern.compile(pattern), replacement);
        }
    }

    /** These turn the formats of other tools into a date, a time and a zone, in that order. */
    private static final List<Rewrite> REWRITES = List.of(
            new Rewrite("[\\h\\s]+", " "),
            new Rewrite("\\p{Cf}|^ | $", ""),
            new Rewrite("\\u2212", "-"),
            new Rewrite("^[\"'\\[](.*)[\"'\\]]$", "$1"), // JSON and access logs
            new Rewrite("^now ?- ?(\\d+[smhdw])$", "$1 ago"), // Grafana
            new Rewrite(" @ ", " "), // Kibana
            new Rewrite(
                    "(:\\d\\d[.\\d]* ?(?:GMT)?[+-]\\d\\d:?\\d\\d)(?: [A-Z]{2,5}| ?\\(.*\\)|\\[.*])$",
                    "$1"), // Go, JavaScript, Java
            new Rewrite("Z\\[.*]$", "Z"),
            new Rewrite("\\((.*)\\)$", "$1"), // AWS
            new Rewrite(
                    "^(.* \\d\\d?) (\\d\\d?:\\d\\d:\\d\\d(?: [AP]M)?(?: \\S+)??) (\\d{4})\\b", "$1 $3 $2"), // date, git
            new Rewrite("^(\\d{4})(\\d\\d)(\\d\\d)T(\\d\\d)(\\d\\d)(\\d\\d)", "$1-$2-$3T$4:$5:$6"));

    /** An offset, UTC or a region. Abbreviations such as CST name several zones. */
    private static final String ZONE = "Z|UTC|GMT|(?:UTC|GMT)?[+-]\\d\\d?(?::?\\d\\d)?|[A-Z]{3,}/[A-Z][\\w/+-]*";

    private static final String CLOCK_TIME = "(?<hour>\\d\\d?)"
            + "(?::(?<minute>\\d\\d)(?::(?<second>\\d\\d)(?:[.,](?<fraction>\\d{1,9}))?)?|(?= ?[AP]\\.?M\\b))"
            + " ?(?:(?<half>[AP])\\.?M\\b\\.?)?";

    /** Without a time, the zone must follow a space, or the end of 2027-01-07 would be the offset -07. */
    private static final Pattern ABSOLUTE = Pattern.compile(
            "(?i)(?<date>.+?)(?:(?:(?<=\\d)T|(?<=\\d{4}):|,? (?:at )?)" + CLOCK_TIME + " ?| )(?<zone>" + ZONE + ")");

    private final Instant now;
    private final LocalTime defaultTime;

    /** A date alone has {@code defaultTime}: the start of the day for the start of a range, and else its end. */
    public TimeText(Instant now, LocalTime defaultTime) {
        this.now = now;
        this.defaultTime = defaultTime;
    }

    /** Throws {@link DateTimeException} with the remedy. */
    public Instant parse(String text) {
        if (text.length() > MAX_LENGTH) {
            throw new DateTimeException("it exceeds the limit of " + MAX_LENGTH + " characters");
        }
        String normalized = text;
        for (Rewrite rewrite : REWRITES) {
            normalized = rewrite.pattern.matcher(normalized).replaceAll(rewrite.replacement);
        }
        Matcher relative = RELATIVE.matcher(normalized);
        Matcher epoch = EPOCH.matcher(normalized);
        Matcher absolute = ABSOLUTE.matcher(normalized);
        if (relative.matches()) {
            return now.minus(
                    parseUnit(relative.group(2)).getDuration().multipliedBy(Long.parseLong(relative.group(1))));
        } else if (normalized.equalsIgnoreCase("now")) {
            return now;
        } else if (epoch.matches()) {
            return Instant.ofEpochSecond(Long.parseLong(epoch.group("second")), parseNanos(epoch));
        } else if (absolute.matches()) {
            return parseAbsolute(absolute);
        }
        throw new DateTimeException("it is ambiguous or not a time; write the date, the time and a zone such as"
                + " UTC, +01:00 or Europe/Paris, as in '2027-01-07 10:00 UTC'");
    }

    private static int parseNanos(Matcher parts) {
        return Integer.parseInt((getDigits(parts, "fraction") + "00000000").substring(0, 9));
    }

    private Instant parseAbsolute(Matcher parts) {
        String zoneName = parts.group("zone");
        ZoneId zone = ZoneId.of(zoneName.contains("/") ? zoneName : zoneName.toUpperCase(Locale.ROOT));
        LocalDate date = DateText.parse(parts.group("date"), LocalDate.ofInstant(now, zone));
        LocalDateTime local = date.atTime(parts.group("hour") == null ? defaultTime : parseTimeOfDay(parts));
        List<ZoneOffset> offsets = zone.getRules().getValidOffsets(local);
        if (offsets.size() != 1) {
            throw new DateTimeException("it is ambiguous at a daylight saving change; give an offset such as +01:00");
        }
        return local.toInstant(offsets.getFirst());
    }

    private static LocalTime parseTimeOfDay(Matcher parts) {
        int hour = Integer.parseInt(parts.group("hour"));
        String half = parts.group("half");
        if (half != null) {
            hour = ChronoField.CLOCK_HOUR_OF_AMPM.checkValidIntValue(hour) % 12 + (half.equalsIgnoreCase("P") ? 12 : 0);
        }
        return LocalTime.of(
                hour,
                Integer.parseInt(getDigits(parts, "minute")),
                Integer.parseInt(getDigits(parts, "second")),
                parseNanos(parts));
    }

    private static String getDigits(Matcher parts, String group) {
        return Objects.requireNonNullElse(parts.group(group), "0");
    }

    private static ChronoUnit parseUnit(String unit) {
        return switch (Character.toLowerCase(unit.charAt(0))) {
            case 's' -> ChronoUnit.SECONDS;
            case 'm' -> ChronoUnit.MINUTES;
            case 'h' -> ChronoUnit.HOURS;
            case 'd' -> ChronoUnit.DAYS;
            default -> ChronoUnit.WEEKS;
        };
    }
}
