package dev.untaint.benchmarks.profile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProfileReaderTest {
    @Test
    void appliesOverrides() {
        Profile profile = ProfileReader.readPackaged("full", Map.of("seed", "9", "cluster.shards.payout", "5"));

        assertThat(profile.seed()).isEqualTo(9);
        assertThat(profile.cluster().resolveShardCounts())
                .hasSize(70)
                .containsEntry("payout", 5)
                .containsEntry("config", 1);
    }

    @ParameterizedTest
    @CsvSource({
        "traffic.rate, 5, rate",
        "traffic.query_share, 1.5, traffic.query_share must be in",
        "cluster.services, 71, service_count must be in 12..70",
        "cluster.shards.search, 2, unknown service search",
        "history.commands, 100, leaves room for",
        "timing, '{}', warmup_seconds",
        "seed, abc, abc"
    })
    void namesTheInvalidParameter(String name, String value, String expectedMessage) {
        assertThatThrownBy(() -> ProfileReader.readPackaged("small", Map.of(name, value)))
                .isInstanceOf(InvalidProfileException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void namesAMissingFile(@TempDir Path directory) {
        assertThatThrownBy(() -> ProfileReader.read(directory.resolve("missing.yaml"), Map.of()))
                .isInstanceOf(InvalidProfileException.class)
                .hasMessageContaining("missing.yaml");
    }
}
