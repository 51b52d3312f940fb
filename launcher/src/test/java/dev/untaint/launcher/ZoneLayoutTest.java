package dev.untaint.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.LogNodeConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The rules for {@code host_zones}, in files with three log groups on three hosts each. */
class ZoneLayoutTest {
    private static final List<String> HOSTS =
            IntStream.rangeClosed(1, 9).mapToObj(index -> "127.0.0." + index).toList();

    @TempDir
    Path directory;

    @Test
    void fileWithoutZonesKeepsItsFormatAndItsLeaders() {
        ClusterFile cluster = createFile("");

        assertThat(cluster.toJson()).doesNotContain("host_zones");
        assertThat(ClusterFile.fromJson(cluster.toJson(), Map.of())).isEqualTo(cluster);
        assertThat(IntStream.range(0, 3).map(cluster::getPreferredLeader)).containsExactly(0, 1, 2);
        assertThat(cluster.createMember(cluster.getServiceNode("s-1")).failureDomain())
                .isEqualTo(HOSTS.get(1));
    }

    @Test
    void leadersTakeTurnsAmongTheZones() {
        ClusterFile cluster = createFile("cabcabcab");

        assertThat(IntStream.range(0, 3).mapToObj(group -> {
                    LogNodeConfig leader = cluster.getLogNodes(group).get(cluster.getPreferredLeader(group));
                    return cluster.getZone(leader);
                }))
                .containsExactly("a", "b", "c");
        assertThat(cluster.createMember(cluster.getServiceNode("s-1")).failureDomain())
                .isEqualTo("a");
    }

    @Test
    void refusesALayoutThatOneZoneWouldStop() {
        assertThatThrownBy(() -> createFile("abcabaabc")).hasMessageContaining("log group 1 needs a zone for each");
        assertThatThrownBy(() -> createFile("abcabcab")).hasMessageContaining("no zone for host 127.0.0.9");
        assertThatThrownBy(() -> createFile("abcabcab ")).hasMessageContaining("the zone ' ' of host 127.0.0.9");
        assertThatThrownBy(() -> createFile("abcabcabc", List.of(HOSTS.get(0), HOSTS.get(3))))
                .hasMessageContaining("service s needs nodes in at least 2 zones, but all 2 are in zone a");
    }

    private ClusterFile createFile(String zones) {
        return createFile(zones, HOSTS);
    }

    /** Writes and reads a file in which each character of {@code zones} is the zone of one of {@link #HOSTS}. */
    private ClusterFile createFile(String zones, List<String> serviceHosts) {
        ClusterSpec spec = ClusterSpec.builder("test")
                .service("s", 2)
                .logGroupCount(3)
                .hosts(serviceHosts, HOSTS)
                .build();
        ClusterFile cluster = ClusterLayout.createClusterFile(spec, directory);
        for (int index = 0; index < zones.length(); index++) {
            cluster = cluster.withDefaultZones(Map.of(HOSTS.get(index), zones.substring(index, index + 1)));
        }
        Path file = directory.resolve(ClusterFile.FILE_NAME);
        cluster.write(file);
        return ClusterFile.read(file);
    }
}
