package dev.untaint.cli.connection;

import dev.untaint.client.AdminClient;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.TextFiles;
import dev.untaint.launcher.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that select a cluster and the token for its admin API. */
public final class AdminOptions {
    @Mixin
    public DirectoryOption directory;

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            defaultValue = "${env:UNTAINT_TOKEN_FILE}",
            description = "A named token. Default: $UNTAINT_TOKEN_FILE, or else the root token.")
    @Nullable Path tokenFile;

    public AdminClient createAdminClient() {
        ClusterFile cluster = ClusterDirectory.open(directory.path).readClusterFile();
        if (tokenFile == null) {
            return new AdminClient(cluster);
        }
        try {
            String token = TextFiles.readString(tokenFile).strip();
            if (!token.matches("\\p{Graph}+")) {
                throw new IllegalArgumentException("--token-file " + tokenFile
                        + " must hold one token and nothing else, in UTF-8 or with a byte order mark");
            }
            return new AdminClient(cluster, token);
        } catch (IOException e) {
            throw new IllegalArgumentException("cannot read --token-file " + tokenFile + ": " + e, e);
        }
    }
}
