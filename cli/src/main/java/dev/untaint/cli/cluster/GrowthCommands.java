package dev.untaint.cli.cluster;

import dev.untaint.cli.connection.AdminOptions;
import dev.untaint.cli.terminal.Table;
import dev.untaint.cli.terminal.TerminalText;
import dev.untaint.client.AdminClient;
import dev.untaint.client.Layout;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.config.NodeConfig;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.ClusterGrowth;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The subcommands of {@code untaint cluster} that show and change the layout. A change runs on the server. */
abstract class GrowthCommands {
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);
    private static final String HOST_DESCRIPTION =
            "Only writes the new nodes into the cluster file, for other machines.";
    private static final String PORT_DESCRIPTION = "The first new port. Default: after the host's highest.";

    @Spec
    CommandSpec command;

    private Instant nextProgressTime = Instant.MIN;

    @Command(name = "add-group", description = "Adds a log group to the running cluster.")
    void addGroup(
            @Mixin AdminOptions options,
            @Option(names = "--host", split = ",", description = HOST_DESCRIPTION) @Nullable List<String> host,
            @Option(names = "--base-port", paramLabel = "P", description = PORT_DESCRIPTION) @Nullable Integer basePort)
            throws InterruptedException {
        try (ClusterGrowth growth = openGrowth(options, basePort)) {
            if (host == null) {
                printTable(growth.addGroup());
            } else {
                printNextSteps(growth.writeGroup(host), "every host", "add-group");
            }
        }
    }

    @Command(name = "add-shard", description = "Adds a shard to a service, with half the keys of one of its shards.")
    void addShard(
            @Mixin AdminOptions options,
            @Parameters(paramLabel = "SERVICE") String service,
            @Option(names = "--group", paramLabel = "N", description = "Default: the log group with the fewest shards.")
                    @Nullable Integer group,
            @Option(names = "--source", paramLabel = "NAME", description = "Default: the shard with the most keys.")
                    @Nullable String source,
            @Option(names = "--host", paramLabel = "HOST", description = HOST_DESCRIPTION) @Nullable String host,
            @Option(names = "--base-port", paramLabel = "P", description = PORT_DESCRIPTION) @Nullable Integer basePort)
            throws InterruptedException {
        try (ClusterGrowth growth = openGrowth(options, basePort)) {
            if (host == null) {
                printTable(growth.addShard(service, group, source));
            } else {
                printNextSteps(
                        List.of(growth.writeShard(service, group, host)),
                        "every host",
                        "add-shard " + service + (source == null ? "" : " --source " + source));
            }
        }
    }

    @Command(name = "add-service", description = "Adds a service to the running cluster, or reinstates a retired one.")
    void addService(
            @Mixin AdminOptions options,
            @Parameters(paramLabel = "SERVICE") String service,
            @Option(names = "--shards", paramLabel = "N", defaultValue = "2", description = "Default: 2.")
                    int shardCount,
            @Option(
                            names = "--app-setting",
                            paramLabel = "NAME=VALUE",
                            description = "A setting that the application needs for it.")
                    @Nullable Map<String, String> settings,
            @Option(names = "--host", split = ",", description = HOST_DESCRIPTION) @Nullable List<String> host,
            @Option(names = "--base-port", paramLabel = "P", description = PORT_DESCRIPTION) @Nullable Integer basePort)
            throws InterruptedException {
        Map<String, String> applicationSettings = settings == null ? Map.of() : settings;
        try (ClusterGrowth growth = openGrowth(options, basePort)) {
            if (host == null) {
                printTable(growth.addService(service, shardCount, applicationSettings));
            } else {
                printNextSteps(
                        growth.writeService(service, shardCount, host, applicationSettings),
                        "their hosts",
                        "add-service " + service);
            }
        }
    }

    @Command(name = "retire-service", description = "Makes a service refuse new calls. Its history stays repairable.")
    void retireService(@Mixin AdminOptions options, @Parameters(paramLabel = "SERVICE") String service)
            throws InterruptedException {
        try (AdminClient admin = options.createAdminClient()) {
            printTable(admin.setServiceRetired(service, true));
        }
        getOut().println("Repairs and reports still need one of its processes. Drain and stop the others.");
    }

    @Command(name = "move-stream", description = "Moves the history of shards to another log group, one by one.")
    void moveStreams(
            @Mixin AdminOptions options,
            @Option(names = "--group", required = true, paramLabel = "N", description = "The target log group.")
                    int group,
            @Parameters(paramLabel = "NAME", arity = "1..*") List<String> nodeNames)
            throws InterruptedException {
        nodeNames.forEach(ClusterDirectory.open(options.directory.path).readClusterFile()::getServiceNode);
        try (ClusterGrowth growth = openGrowth(options, null)) {
            for (String nodeName : nodeNames) {
                growth.moveStream(nodeName, group);
                getOut().printf("The stream of %s is in log group %d.%n", nodeName, group);
            }
        }
    }

    @Command(name = "layout", description = "Lists the shards with their log groups, and the change in progress.")
    void printLayout(@Mixin AdminOptions options) throws InterruptedException {
        try (AdminClient admin = options.createAdminClient()) {
            printTable(admin.getLayout());
        }
    }

    @Command(name = "cancel-change", description = "Cancels the layout change in progress, unless it is handing over.")
    void cancelChange(@Mixin AdminOptions options) throws InterruptedException {
        try (AdminClient admin = options.createAdminClient()) {
            printTable(admin.cancelLayoutChange());
        }
    }

    PrintWriter getOut() {
        return command.commandLine().getOut();
    }

    private ClusterGrowth openGrowth(AdminOptions options, @Nullable Integer basePort) {
        return new ClusterGrowth(
                ClusterDirectory.open(options.directory.path), options.createAdminClient(), basePort, layout -> {
                    if (Instant.now().isAfter(nextProgressTime)) {
                        nextProgressTime = Instant.now().plus(PROGRESS_INTERVAL);
                        printChange(layout.change(), command.commandLine().getErr());
                    }
                });
    }

    private void printTable(Layout layout) {
        Table table = new Table("SHARD", "LOG GROUP", "KEYS");
        for (Layout.Shard shard : layout.shards()) {
            table.addRow(
                    shard.node(),
                    shard.logGroup(),
                    shard.retired() ? "retired" : String.format(Locale.ROOT, "%.1f%%", 100 * shard.keyShare()));
        }
        table.print(getOut());
        getOut().printf("Log groups: %d. Completed changes: %d.%n", layout.logGroups(), layout.version());
        printChange(layout.change(), getOut());
    }

    private static void printChange(Layout.@Nullable Change change, PrintWriter out) {
        if (change != null) {
            String wait = change.waitingFor().isEmpty() ? "" : ", waiting for " + change.waitingFor();
            out.println(TerminalText.escape(
                    "In progress: %s; %,d bytes copied%s".formatted(change.description(), change.copiedBytes(), wait)));
        }
    }

    private void printNextSteps(List<NodeConfig> nodes, String hosts, String subcommand) {
        getOut().println("The cluster file has the new nodes. Copy it to " + hosts + ", and then run:");
        nodes.stream()
                .filter(LogNodeConfig.class::isInstance)
                .forEach(node -> getOut().printf(
                                "  on %s: untaint cluster format --config FILE %s%n", node.host(), node.name()));
        nodes.forEach(node -> getOut().printf("  on %s: untaint node --config FILE %s%n", node.host(), node.name()));
        getOut().printf("  here: untaint cluster %s --dir DIR%n", subcommand);
    }
}
