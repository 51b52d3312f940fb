package dev.untaint.cli.backup;

import dev.untaint.backup.Backup;
import dev.untaint.backup.BackupVerifier;
import dev.untaint.backup.BackupWriter;
import dev.untaint.backup.ClusterRestorer;
import dev.untaint.backup.ContinuousBackup;
import dev.untaint.backup.format.Repository;
import dev.untaint.backup.store.BackupStore;
import dev.untaint.cli.connection.AdminOptions;
import dev.untaint.cli.connection.DirectoryOption;
import dev.untaint.cli.terminal.TerminalText;
import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairStatus;
import dev.untaint.config.ClusterFile;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.launcher.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

/** {@code untaint backup}. */
@Command(name = "backup", description = "Backs up a running cluster, and restores a backup as a new cluster.")
public final class BackupCommand {
    private static final String URL_HELP = "A directory, or s3://BUCKET/PREFIX.";

    @Spec
    CommandSpec command;

    /** The option that names a repository to read. */
    static final class SourceOption {
        @Option(names = "--from", required = true, paramLabel = "URL", description = URL_HELP)
        String url;
    }

    /** The option that selects one backup. */
    static final class TimeOption {
        @Option(
                names = "--time",
                paramLabel = "TIME",
                description = "The newest backup up to this time, such as 2027-01-07T10:00:00Z.")
        @Nullable OffsetDateTime time;

        @Nullable Instant findTime() {
            return time == null ? null : time.toInstant();
        }
    }

    private interface Action {
        void run(Repository repository) throws IOException, InterruptedException;
    }

    @Command(
            name = "create",
            description = "Returns when URL has all that was acknowledged before the command started.")
    void createBackup(
            @Mixin DirectoryOption directory,
            @Option(names = "--to", required = true, paramLabel = "URL", description = URL_HELP) String url)
            throws InterruptedException {
        ClusterFile cluster = ClusterDirectory.open(directory.path).readClusterFile();
        runAction(url, repository -> {
            try (BackupWriter writer = new BackupWriter(cluster, repository)) {
                printLine("The backup of " + writer.createBackup() + " is complete.");
            }
        });
    }

    @Command(name = "run", description = "Takes backups continuously, until it is stopped.")
    void runBackups(
            @Mixin DirectoryOption directory,
            @Option(names = "--to", required = true, paramLabel = "URL", description = URL_HELP) String url,
            @Option(names = "--interval-seconds", paramLabel = "N", defaultValue = "5", description = "Default: 5.")
                    int intervalSeconds)
            throws InterruptedException {
        if (intervalSeconds < 1) {
            throw new IllegalArgumentException("--interval-seconds must be positive, but is " + intervalSeconds);
        }
        ClusterFile cluster = ClusterDirectory.open(directory.path).readClusterFile();
        runAction(url, repository -> {
            try (BackupWriter writer = new BackupWriter(cluster, repository)) {
                ContinuousBackup.runBackups(
                        writer, Duration.ofSeconds(intervalSeconds), text -> printLine(Instant.now() + " " + text));
            }
        });
    }

    @Command(name = "verify", description = "Reads and checks all backups at URL, or one. It needs no cluster.")
    void verifyBackups(@Mixin SourceOption source, @Mixin TimeOption timeOption) throws InterruptedException {
        runAction(source.url, repository -> {
            Instant time = timeOption.findTime();
            BackupVerifier.Summary summary =
                    time == null ? BackupVerifier.verifyAll(repository) : BackupVerifier.verifyBackup(repository, time);
            printLine("Intact backups: %d, from %s to %s, with %d files of %d bytes."
                    .formatted(
                            summary.backupCount(),
                            summary.oldestTime(),
                            summary.newestTime(),
                            summary.fileCount(),
                            summary.byteCount()));
        });
    }

    @Command(name = "restore", description = "Creates and starts a new local cluster, whose effects are held.")
    void restoreCluster(
            @Mixin DirectoryOption directory,
            @Mixin SourceOption source,
            @Mixin TimeOption timeOption,
            @Option(
                            names = "--base-port",
                            paramLabel = "P",
                            defaultValue = "" + ClusterSpec.DEFAULT_BASE_PORT,
                            description = "The first port. Default: ${DEFAULT-VALUE}.")
                    int basePort,
            @Option(names = "--config-only", description = "Writes no data and starts no node; see restore-nodes.")
                    boolean isConfigOnly)
            throws InterruptedException {
        runAction(source.url, repository -> {
            Backup backup = new Backup(repository, repository.getManifestName(timeOption.findTime()));
            String description = "the backup of " + backup.getTime() + " of cluster " + backup.getClusterId();
            if (isConfigOnly) {
                ClusterRestorer.restoreConfig(backup, directory.path, basePort);
                printLine("Wrote the configuration for " + description + " to " + directory.path + ".");
                return;
            }
            ClusterRestorer.restoreCluster(backup, directory.path, basePort);
            printLine("Restored " + description + ".");
            LocalCluster cluster = directory.openCluster();
            cluster.up();
            printLine(cluster.getClusterFile().nodes().size() + " nodes are serving.");
            printLine("Effects are held until: untaint backup release-effects --dir " + directory.path);
        });
    }

    @Command(name = "restore-nodes", description = "Writes the data of this host's log nodes, after --config-only.")
    void restoreNodes(
            @Mixin DirectoryOption directory,
            @Mixin SourceOption source,
            @Parameters(paramLabel = "NAME", arity = "1..*") List<String> names)
            throws InterruptedException {
        runAction(source.url, repository -> ClusterRestorer.restoreNodes(repository, directory.path, names));
        printLine("Restored " + String.join(", ", names) + ".");
    }

    @Command(name = "release-effects", description = "Lets a restored cluster run its effects and compensators.")
    void releaseEffects(
            @Mixin AdminOptions options,
            @Option(
                            names = "--without-reapply",
                            description = "Also ends the wait for a reapply, so forged effects may run.")
                    boolean withoutReapply)
            throws InterruptedException {
        JsonNode response;
        try (AdminClient admin = options.createAdminClient()) {
            do {
                response = admin.post("/v1/release-effects", Map.of("without_reapply", withoutReapply));
            } while (awaitRepairs(admin, response.path("awaited_repair_ids")));
        }
        if (response.path("awaits_reapply").asBoolean()) {
            printLine("All effects still wait for the repair with the mode reapply. If it is a plan, apply it.");
            printLine("If it cannot run, repeat this command with --without-reapply.");
            printLine("Effects that the original may have executed under other ids also wait for your decision.");
        } else {
            printLine("The effects are released, except those that the original may have executed under other ids.");
        }
        printLine("List them with: untaint backup duplicates --dir " + options.directory.path);
    }

    /** Returns false if there is none to wait for. Otherwise only the compensators have been released. */
    private boolean awaitRepairs(AdminClient admin, JsonNode awaitedIds) throws InterruptedException {
        for (JsonNode id : awaitedIds) {
            printLine("The compensators are released. The effects wait for repair " + id.asString() + ".");
            RepairStatus status = admin.awaitRepair(
                    id.asString(), repair -> repair.isDone() || repair.isCancelled() || repair.isPlanned());
            if (!status.isDone()) {
                throw new IllegalArgumentException(
                        "the effects are still held, since repair %s is %s: %s. Apply a repair, or repeat this command"
                                .formatted(status.getId(), status.getState(), status.getReason()));
            }
            printLine("Repair " + status.getId() + " is done.");
        }
        return !awaitedIds.isEmpty();
    }

    /** The options that decide on listed effects. */
    static final class ResolutionOptions {
        @Option(
                names = "--execute",
                split = ",",
                paramLabel = "EFFECT_ID",
                description = "The original has not executed these.")
        @Nullable List<String> executedIds;

        @Option(
                names = "--discard",
                split = ",",
                paramLabel = "EFFECT_ID",
                description = "The original has executed these.")
        @Nullable List<String> discardedIds;
    }

    @Command(
            name = "duplicates",
            description =
                    "Prints the held effects that the original may have executed, as JSON Lines, or decides on some.")
    void resolveDuplicates(@Mixin AdminOptions options, @ArgGroup @Nullable ResolutionOptions resolution)
            throws InterruptedException {
        try (AdminClient admin = options.createAdminClient()) {
            if (resolution == null) {
                admin.getList("/v1/duplicate-effects").forEach(row -> printLine(row.toString()));
                return;
            }
            boolean executes = resolution.executedIds != null;
            Set<String> ids =
                    new TreeSet<>(Objects.requireNonNull(executes ? resolution.executedIds : resolution.discardedIds));
            JsonNode resolvedIds = admin.post(
                            "/v1/duplicate-effects/resolutions",
                            Map.of("effect_ids", ids, "action", executes ? "execute" : "discard"))
                    .path("effect_ids");
            printLine((executes ? "Released effects: " : "Discarded effects: ") + resolvedIds.size());
            resolvedIds.forEach(id -> ids.remove(id.asString()));
            if (!ids.isEmpty()) {
                throw new IllegalArgumentException(
                        "these effects are not listed, or a repair or a split has them at present: "
                                + String.join(", ", ids));
            }
        }
    }

    private static void runAction(String url, Action action) throws InterruptedException {
        try (Repository repository = new Repository(BackupStore.open(url))) {
            action.run(repository);
        } catch (IOException error) {
            // The message of a FileSystemException may be only a path.
            throw new UncheckedIOException(
                    error instanceof FileSystemException ? error.toString() : error.getMessage(), error);
        }
    }

    private void printLine(String text) {
        command.commandLine().getOut().println(TerminalText.escape(text));
    }
}
