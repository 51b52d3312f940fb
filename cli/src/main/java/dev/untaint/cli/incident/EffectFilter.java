package dev.untaint.cli.incident;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that choose categories of the worklist. */
final class EffectFilter {
    @Option(names = "--service", paramLabel = "NAME", description = "The service that emitted the effects.")
    @Nullable String service;

    @Option(names = "--type", paramLabel = "NAME", description = "The type of the effects.")
    @Nullable String type;

    @Option(names = "--status", paramLabel = "STATUS", description = "Such as irreversible or unknown.")
    @Nullable String status;
}
