package dev.untaint.cli;

import dev.untaint.client.Selector;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select commands. A command must satisfy all that are given. */
final class SelectorOptions {
    @Option(names = "--principal", paramLabel = "NAME", description = "The caller whose commands are undone.")
    @Nullable String principal;

    @Option(
            names = "--from",
            paramLabel = "TIME",
            converter = TimeConverter.class,
            description = "Such as 2027-01-07T10:00:00Z, '2027-01-07 10:00 Europe/Paris' or '5h ago'.")
    @Nullable Instant from;

    @Option(names = "--to", paramLabel = "TIME", converter = TimeConverter.class, description = "Default: now.")
    @Nullable Instant to;

    @Option(
            names = "--ids-file",
            paramLabel = "FILE",
            description = "One request id per line, or CSV with a request_id or trace_id column.")
    @Nullable Path idsFile;

    Selector toSelector() {
        if (idsFile == null) {
            if (principal == null) {
                throw new IllegalArgumentException("select commands with --principal or --ids-file");
            }
            return new Selector(principal, from, to, null, null);
        }
        IdsFile file = IdsFile.read(idsFile);
        List<String> ids = file.ids();
        return file.holdsTraceIds()
                ? new Selector(principal, from, to, null, ids)
                : new Selector(principal, from, to, ids, null);
    }
}
