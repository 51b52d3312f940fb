package dev.untaint.cli.connection;

import dev.untaint.launcher.LocalCluster;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --dir} option. */
public final class DirectoryOption {
    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The directory of cluster.json.")
    public Path path;

    public LocalCluster openCluster() {
        return LocalCluster.open(path);
    }
}
