package dev.untaint.cli.selector;

import dev.untaint.client.AdminClient;
import dev.untaint.client.TimeRange;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a time range, which the server parses. */
public final class TimeOptions {
    @Option(
            names = "--from",
            paramLabel = "TIME",
            description = "Such as 2027-01-07T10:00:00Z, '7 Jan 2027 10:00 Europe/Paris' or '5h ago'.")
    @Nullable String from;

    @Option(names = "--to", paramLabel = "TIME", description = "A date alone includes that day. Default: now.")
    @Nullable String to;

    public TimeRange parseRange(AdminClient admin) throws InterruptedException {
        return admin.parseTimeRange(from, to);
    }
}
