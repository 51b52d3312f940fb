package dev.untaint.benchmarks;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.untaint.benchmarks.layout.BalancedLayout;
import dev.untaint.benchmarks.layout.Standbys;
import dev.untaint.benchmarks.profile.Profile;
import dev.untaint.benchmarks.profile.ProfileReader;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.ServiceNodeConfig;
import dev.untaint.examples.tamberlo.Config;
import dev.untaint.examples.tamberlo.Ledger;
import dev.untaint.launcher.ClusterLayout;
import dev.untaint.launcher.ClusterSpec;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BalancedLayoutTest {
    private static final Profile PROFILE = ProfileReader.readPackaged(
            "incident",
            Map.of(
                    "cluster.services",
                    "24",
                    "cluster.shards",
                    "{config: 2, ledger: 24}",
                    "cluster.default_shards",
                    "6"));
    private static final ClusterFile FILE = createFile(PROFILE, 120, 72);

    @Test
    void givesTheConfigurationKeyItsOwnHost() {
        String host = findOwner(Config.NAME, Config.KEY).host();

        assertThat(FILE.getServiceNodes())
                .filteredOn(node -> node.host().equals(host))
                .hasSize(1);
    }

    @Test
    void isolatesTheFeeCounterAndSpreadsTheOtherLedgerShards() {
        ServiceNodeConfig owner = findOwner(Ledger.NAME, Ledger.PLATFORM_KEY);

        assertThat(FILE.getServiceNodes())
                .filteredOn(node ->
                        node.logGroup() == owner.logGroup() && !node.service().startsWith("support"))
                .containsExactly(owner);
        assertThat(FILE.getServiceNodes())
                .filteredOn(node -> node.service().equals(Ledger.NAME))
                .extracting(ServiceNodeConfig::logGroup)
                .doesNotHaveDuplicates();
    }

    @Test
    void splitsTheStandbysOfEachZoneBetweenTheOtherTwo() {
        Map<Integer, ServiceNodeConfig> standbys = Standbys.select(FILE.getServiceNodes(), FILE::getZone);

        Map<List<String>, Long> countsByZones = FILE.getServiceNodes().stream()
                .collect(groupingBy(
                        node -> List.of(
                                FILE.getZone(node), FILE.getZone(Objects.requireNonNull(standbys.get(node.shardId())))),
                        counting()));
        assertThat(standbys.values()).doesNotHaveDuplicates();
        assertThat(countsByZones).hasSize(6).allSatisfy((zones, count) -> {
            assertThat(zones).doesNotHaveDuplicates();
            assertThat(count).isBetween(26L, 27L);
        });
    }

    @Test
    void refusesUnequalZones() {
        assertThatThrownBy(() -> createFile(createSmallProfile(), 4, 3)).hasMessageContaining("multiple of 3 hosts");
    }

    @Test
    void refusesToLoseTheOnlyProcessOfAService() {
        Profile profile = createSmallProfile();

        assertThatThrownBy(() -> FaultInjector.requireSurvivableZone(profile.faults(), createFile(profile, 3, 3)))
                .hasMessageContaining("give each at least 2 shards");
    }

    private static Profile createSmallProfile() {
        return ProfileReader.readPackaged("demo", Map.of("cluster.zoned", "true", "faults.kill_zone", "zone-b"));
    }

    private static ServiceNodeConfig findOwner(String service, String key) {
        return FILE.getServiceNode(Objects.requireNonNull(FILE.toTopology().findOwner(service, key))
                .getName());
    }

    private static ClusterFile createFile(Profile profile, int serviceHostCount, int logHostCount) {
        ClusterSpec spec = ManagedCluster.createSpec(profile, true)
                .hosts(listHosts("127.0.1.", serviceHostCount), listHosts("127.0.2.", logHostCount))
                .build();
        return BalancedLayout.create(profile, spec, ClusterLayout.createClusterFile(spec, Path.of("/unused")), _ -> {});
    }

    private static List<String> listHosts(String prefix, int count) {
        return IntStream.rangeClosed(1, count).mapToObj(index -> prefix + index).toList();
    }
}
