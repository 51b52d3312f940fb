package dev.untaint.cli.selector;

import dev.untaint.cli.terminal.UsageException;
import dev.untaint.client.AdminClient;
import dev.untaint.client.ApiException;
import dev.untaint.client.Selector;
import dev.untaint.client.TimeRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that select commands. The server reads the times and the files. */
public final class SelectorOptions {
    /** A value of only commas remains an invalid id. As an empty list, it would restrict nothing. */
    public static final String ID_SEPARATOR = "(?<=[^,]),+";

    @Mixin
    RequestTerms terms;

    @Option(
            names = "--request-id",
            paramLabel = "ID",
            split = ID_SEPARATOR,
            splitSynopsisLabel = ",",
            description = "Only these requests. Repeatable.")
    List<String> requestIds = new ArrayList<>();

    @Option(
            names = "--trace-id",
            paramLabel = "ID",
            split = ID_SEPARATOR,
            splitSynopsisLabel = ",",
            description = "Only these traces. Repeatable.")
    List<String> traceIds = new ArrayList<>();

    @Option(
            names = "--ids-file",
            paramLabel = "FILE",
            description = "Adds the ids of a list, or of CSV or JSON with request_id or trace_id. Repeatable.")
    List<Path> idsFiles = new ArrayList<>();

    @Option(
            names = "--include-request-id",
            paramLabel = "ID",
            split = ID_SEPARATOR,
            splitSynopsisLabel = ",",
            description = "Adds a request, whatever the other options say. Repeatable.")
    List<String> includedRequestIds = new ArrayList<>();

    @Option(
            names = "--include-trace-id",
            paramLabel = "ID",
            split = ID_SEPARATOR,
            splitSynopsisLabel = ",",
            description = "Adds a trace. Repeatable.")
    List<String> includedTraceIds = new ArrayList<>();

    @Option(
            names = "--exclude-request-id",
            paramLabel = "ID",
            split = ID_SEPARATOR,
            splitSynopsisLabel = ",",
            description = "Keeps a request and its child requests. Repeatable.")
    List<String> excludedRequestIds = new ArrayList<>();

    @Option(
            names = "--exclude-trace-id",
            paramLabel = "ID",
            split = ID_SEPARATOR,
            splitSynopsisLabel = ",",
            description = "Repeatable.")
    List<String> excludedTraceIds = new ArrayList<>();

    @Option(names = "--exclude-handler", paramLabel = "[SERVICE/]HANDLER", description = "Repeatable.")
    List<String> excludedHandlers = new ArrayList<>();

    @Option(names = "--exclude-file", paramLabel = "FILE", description = "Ids to exclude, as for --ids-file.")
    List<Path> excludeFiles = new ArrayList<>();

    /** Call it once. */
    public Selector toSelector(AdminClient admin) throws InterruptedException {
        addIds(admin, idsFiles, includedRequestIds, includedTraceIds);
        addIds(admin, excludeFiles, excludedRequestIds, excludedTraceIds);
        boolean including = !includedRequestIds.isEmpty() || !includedTraceIds.isEmpty();
        if (terms.principal == null && requestIds.isEmpty() && traceIds.isEmpty() && !including) {
            throw new UsageException("select commands with --principal, --ids-file, --request-id or --trace-id");
        }
        boolean excluding = !excludedRequestIds.isEmpty() || !excludedTraceIds.isEmpty() || !excludedHandlers.isEmpty();
        TimeRange range = terms.times.parseRange(admin);
        return new Selector(
                terms.principal,
                range.from(),
                range.to(),
                requestIds.isEmpty() ? null : requestIds,
                traceIds.isEmpty() ? null : traceIds,
                terms.service,
                terms.handler,
                excluding ? new Selector.Exclusions(excludedRequestIds, excludedTraceIds, excludedHandlers) : null,
                including ? new Selector.IdLists(includedRequestIds, includedTraceIds) : null);
    }

    private static void addIds(AdminClient admin, List<Path> files, List<String> requestIds, List<String> traceIds)
            throws InterruptedException {
        for (Path file : files) {
            try {
                Selector.IdLists ids = admin.parseIdsFile(file);
                requestIds.addAll(ids.requestIds());
                traceIds.addAll(ids.traceIds());
            } catch (IOException e) {
                throw new IllegalArgumentException("cannot read the ids in " + file + ": " + e, e);
            } catch (ApiException e) {
                throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
            }
        }
    }
}
