package dev.untaint.cli.cluster;

import dev.untaint.launcher.NodeMain;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code untaint node}. */
@Command(name = "node", description = "Runs one node of a cluster file in the foreground, until SIGTERM.")
public final class RunNodeCommand implements Callable<Integer> {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The cluster file.")
    Path clusterFile;

    @Parameters(paramLabel = "NAME")
    String nodeName;

    @Override
    public Integer call() throws IOException, InterruptedException {
        NodeMain.run(clusterFile, nodeName);
        return ExitCode.OK;
    }
}
