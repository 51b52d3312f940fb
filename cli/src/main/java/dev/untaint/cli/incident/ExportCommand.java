package dev.untaint.cli.incident;

import dev.untaint.cli.terminal.UsageException;
import dev.untaint.client.AdminClient;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code untaint repair export}. */
@Command(
        name = "export",
        description = "Exports a whole list of a repair, as JSON Lines or CSV. Exits with 3 if it may lack rows.")
final class ExportCommand implements Callable<Integer> {
    private static final String LIST_NAMES = "requests, undone, replayed, responses, stopped, moved, "
            + "new-children, pinned-writes, changes, effects, violations, exposed, lost-replies, orphans, "
            + "marked-children, external-calls, expired-work, worklist, timed-out";

    /** The lists of a plan or a report. The worklist has a command of its own. */
    static final List<String> REPORT_LISTS = Stream.of(LIST_NAMES.split(", "))
            .filter(name -> !name.equals("worklist"))
            .toList();

    @Mixin
    ConnectionOptions options;

    @Option(
            names = "--output",
            paramLabel = "FILE",
            description = "CSV if FILE ends in .csv. Default: JSON Lines on standard output.")
    @Nullable Path output;

    @Parameters(index = "0", paramLabel = "ID")
    String id = "";

    @Parameters(index = "1", paramLabel = "LIST", description = "One of " + LIST_NAMES + ".")
    String list = "";

    @Override
    public Integer call() throws InterruptedException {
        if (!List.of(LIST_NAMES.split(", ")).contains(list)) {
            throw new UsageException("LIST must be one of " + LIST_NAMES + ", but is " + list);
        }
        String path = AdminClient.getRepairPath(id) + "/" + list;
        try (AdminClient admin = options.createAdminClient()) {
            boolean complete = output == null
                    ? ListExport.printLines(options, admin, path, line -> line)
                    : ListExport.writeFile(options, admin, path, output).isComplete();
            return complete ? ExitCode.OK : ConnectionOptions.EXIT_FOLLOW_UP;
        }
    }
}
