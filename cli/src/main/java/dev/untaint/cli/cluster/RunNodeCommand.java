package dev.untaint.cli.cluster;

import static dev.untaint.config.InvalidConfigException.require;

import dev.untaint.launcher.NodeMain;
import dev.untaint.runtime.ClusterJoin;
import dev.untaint.runtime.JoinOptions;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code untaint node}. */
@Command(name = "node", description = "Runs one node in the foreground, until SIGTERM.")
public final class RunNodeCommand implements Callable<Integer> {
    @ArgGroup(multiplicity = "1")
    Source source = new Source();

    @Parameters(paramLabel = "NAME")
    String nodeName;

    /** Where the node's configuration comes from. */
    static final class Source {
        @Option(
                names = "--config",
                required = true,
                paramLabel = "FILE",
                description = "The cluster file that has the node.")
        @Nullable Path clusterFile;

        @ArgGroup(exclusive = false)
        @Nullable Join join;
    }

    /** The options of a process that is in no cluster file. */
    static final class Join {
        @Option(
                names = "--join",
                required = true,
                split = ",",
                paramLabel = "HOST:PORT",
                description = "Joins a running cluster through these log nodes.")
        List<String> seeds;

        @Option(names = "--service", required = true, paramLabel = "SERVICE", description = "The service to run.")
        String service;

        @Option(names = "--host", required = true, paramLabel = "HOST", description = "The address to bind.")
        String host;

        @Option(names = "--port", required = true, paramLabel = "P", description = "For other nodes. P+1 is for HTTP.")
        int port;

        @Option(names = "--data-dir", required = true, paramLabel = "DIR", description = "The data directory.")
        Path dataDirectory;

        @Option(names = "--tls-dir", paramLabel = "DIR", description = "The certificates, for a cluster with TLS.")
        @Nullable Path tlsDirectory;

        @Option(names = "--zone", paramLabel = "ZONE", description = "For a host that host_zones does not list.")
        @Nullable String zone;

        JoinOptions toOptions(String name) {
            return new JoinOptions(
                    seeds.stream().map(Join::parseSeed).toList(),
                    name,
                    service,
                    host,
                    port,
                    port + 1,
                    dataDirectory,
                    tlsDirectory,
                    zone);
        }

        private static InetSocketAddress parseSeed(String seed) {
            URI uri = URI.create("//" + seed);
            require(uri.getHost() != null && uri.getPort() > 0, "the seed '%s' must be HOST:PORT", seed);
            return InetSocketAddress.createUnresolved(uri.getHost(), uri.getPort());
        }
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        NodeMain.run(
                source.join == null
                        ? Objects.requireNonNull(source.clusterFile)
                        : ClusterJoin.registerProcess(source.join.toOptions(nodeName)),
                nodeName);
        return ExitCode.OK;
    }
}
