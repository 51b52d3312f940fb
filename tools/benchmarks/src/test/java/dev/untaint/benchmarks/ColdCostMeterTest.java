package dev.untaint.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.benchmarks.host.LogHost;
import dev.untaint.benchmarks.host.ProcessUsage;
import dev.untaint.benchmarks.verification.SliceResult;
import dev.untaint.benchmarks.verification.SliceTask;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.launcher.ClusterLayout;
import dev.untaint.launcher.ClusterSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class ColdCostMeterTest {
    private record FailingHost(LogNodeConfig failedNode) implements LogHost {
        @Override
        public ProcessUsage readUsage(LogNodeConfig node) throws IOException {
            if (node.equals(failedNode)) {
                throw new IOException("the agent of " + node.name() + " is down");
            }
            return new ProcessUsage(0, 0, 0);
        }

        @Override
        public long evictFiles(LogNodeConfig node) {
            throw new UnsupportedOperationException("evictFiles");
        }

        @Override
        public SliceResult verifySlice(LogNodeConfig replica, SliceTask task) {
            throw new UnsupportedOperationException("verifySlice");
        }
    }

    @Test
    void listsTheNodeWhoseAgentHasFailed() throws InterruptedException {
        ClusterFile cluster = ClusterLayout.createClusterFile(
                ClusterSpec.builder("shop").service("ledger", 1).build(), Path.of("/unused"));
        LogNodeConfig failedNode = cluster.getLogNodes().getLast();
        var meter = new ColdCostMeter(new FailingHost(failedNode), cluster, _ -> {});
        assertThat(meter.listOmittedNodes()).isEmpty();

        meter.measureBaseline(Instant.now());

        assertThat(meter.listOmittedNodes()).containsExactly(failedNode.name());
    }
}
