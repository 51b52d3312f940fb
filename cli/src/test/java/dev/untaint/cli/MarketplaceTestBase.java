package dev.untaint.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Gives the tests of each subclass one {@link MarketplaceCluster}, in {@code directory/cluster}. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class MarketplaceTestBase {
    Path directory;
    MarketplaceCluster cluster;

    @BeforeAll
    void startCluster(@TempDir Path temporaryDirectory) throws IOException, InterruptedException {
        directory = temporaryDirectory;
        prepareClusterDirectory(directory.resolve("cluster"));
        cluster = new MarketplaceCluster(directory.resolve("cluster"), Map.of());
    }

    void prepareClusterDirectory(Path clusterDirectory) throws IOException {}

    @AfterAll
    void stopCluster() {
        cluster.close();
    }
}
