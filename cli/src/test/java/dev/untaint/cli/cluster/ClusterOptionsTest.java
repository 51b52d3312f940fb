package dev.untaint.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.ClusterSpec;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterOptionsTest {
    /** The application also defines {@code s1}. */
    private final ClusterSpec storedSpec =
            ClusterSpec.builder("script").service("s0", 2).build();

    private final ClusterOptions options = new ClusterOptions();

    @Test
    void keepsTheStoredSpecIfTheApplicationHasGainedAService() {
        assertThat(options.toSpec(storedSpec)).isEqualTo(storedSpec);
    }

    @Test
    void refusesAnotherServiceCountForAnExistingCluster(@TempDir Path directory) {
        ClusterDirectory.create(directory, storedSpec);
        options.serviceCount = 3;

        assertThatThrownBy(() -> ClusterDirectory.create(directory, options.toSpec(storedSpec)))
                .hasMessageContaining("service_count");
    }
}
