package dev.untaint.cli.selector;

import dev.untaint.client.Selector;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that select commands. A command must satisfy all that are given, and no exclusion. */
public final class SelectorOptions {
    @Mixin
    RequestTerms terms;

    @Option(names = "--request-id", paramLabel = "ID", split = ",", description = "Repeatable.")
    List<String> requestIds = new ArrayList<>();

    @Option(names = "--trace-id", paramLabel = "ID", split = ",", description = "Repeatable.")
    List<String> traceIds = new ArrayList<>();

    @Option(
            names = "--ids-file",
            paramLabel = "FILE",
            description = "One request id per line, or CSV with a request_id or trace_id column.")
    @Nullable Path idsFile;

    @Option(
            names = "--exclude-request-id",
            paramLabel = "ID",
            split = ",",
            description = "Keeps a request and its child requests. Repeatable.")
    List<String> excludedRequestIds = new ArrayList<>();

    @Option(names = "--exclude-trace-id", paramLabel = "ID", split = ",", description = "Repeatable.")
    List<String> excludedTraceIds = new ArrayList<>();

    @Option(names = "--exclude-handler", paramLabel = "SERVICE/HANDLER", description = "Repeatable.")
    List<String> excludedHandlers = new ArrayList<>();

    @Option(names = "--exclude-file", paramLabel = "FILE", description = "Ids to exclude, as for --ids-file.")
    @Nullable Path excludeFile;

    /** Call it once. */
    public Selector toSelector() {
        addIds(idsFile, requestIds, traceIds);
        addIds(excludeFile, excludedRequestIds, excludedTraceIds);
        if (terms.principal == null && requestIds.isEmpty() && traceIds.isEmpty()) {
            throw new IllegalArgumentException(
                    "select commands with --principal, --ids-file, --request-id or --trace-id");
        }
        boolean excluding = !excludedRequestIds.isEmpty() || !excludedTraceIds.isEmpty() || !excludedHandlers.isEmpty();
        return new Selector(
                terms.principal,
                terms.from,
                terms.to,
                requestIds.isEmpty() ? null : requestIds,
                traceIds.isEmpty() ? null : traceIds,
                terms.service,
                terms.handler,
                excluding ? new Selector.Exclusions(excludedRequestIds, excludedTraceIds, excludedHandlers) : null);
    }

    private static void addIds(@Nullable Path path, List<String> requestIds, List<String> traceIds) {
        if (path != null) {
            IdsFile file = IdsFile.read(path);
            (file.holdsTraceIds() ? traceIds : requestIds).addAll(file.ids());
        }
    }
}
