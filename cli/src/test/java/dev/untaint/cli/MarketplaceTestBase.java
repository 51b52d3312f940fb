package dev.untaint.cli;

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
    void startCluster(@TempDir Path temporaryDirectory) throws InterruptedException {
        directory = temporaryDirectory;
        cluster = new MarketplaceCluster(directory.resolve("cluster"), Map.of());
    }

    @AfterAll
    void stopCluster() {
        cluster.close();
    }
}
