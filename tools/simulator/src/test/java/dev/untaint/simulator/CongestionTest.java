package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.call;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.id.NodeIds;
import dev.untaint.model.placement.Move;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.shard.stream.ShardOptions;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.environment.Envelope;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** 40 processes call 40 others, while each message between them waits in a queue of its receiver. */
class CongestionTest {
    private static final int REQUEST_INTERVAL_MILLIS = 2;

    private final Scenario scenario =
            new Scenario(new ClusterOptions(4, 2, 40, ClusterOptions.LONG_RETENTION_MILLIS, 0, ShardOptions.DEFAULTS));
    private final Cluster cluster = scenario.getCluster();
    private final SplittableRandom random = new SplittableRandom(1);
    private long probeCount;

    @Test
    void congestionCausesNoMovesAndFewProbesButACrashStillFailsOver() {
        scenario.runFor(8_000);
        long startMillis = cluster.getEvents().getMillis();
        cluster.getNetwork().addFilter(envelope -> {
            if (NodeIds.isLogNode(envelope.sender()) || NodeIds.isLogNode(envelope.receiver())) {
                return envelope;
            }
            delayMessage(envelope, cluster.getEvents().getMillis() - startMillis);
            return null;
        });
        sendQueries(5_000);
        probeCount = 0;
        List<ClientRequest> requests = sendQueries(5_000);

        assertThat(cluster.getDurableState().getMoves()).isEmpty();
        assertThat(probeCount).isLessThan(2L * requests.size());
        requests.forEach(scenario::waitForOutcome);
        assertThat(requests).allMatch(ClientRequest::isAcknowledged);

        scenario.getShard(B).getProcess().crash();
        sendQueries(2_000);
        assertThat(cluster.getDurableState().getMoves())
                .extracting(Move::shardId)
                .containsExactly(scenario.getShard(B).getNodeId());
        ClientRequest query = scenario.startQuery(A, call(Program.createQuery(B, GET)));
        sendQueries(4_000);
        assertThat(query.isAcknowledged()).isTrue();
    }

    /** The queues grow to 200 ms, and those of every eighth process to 1.6 s. */
    private void delayMessage(Envelope envelope, long elapsedMillis) {
        probeCount += envelope.message() instanceof CallMessage.Probe ? 1 : 0;
        long delayMillis = Math.min(elapsedMillis / 3, envelope.receiver() % 8 == 0 ? 1_600 : 200);
        cluster.getEvents()
                .schedule(1_000 * delayMillis, () -> cluster.getNetwork().inject(envelope));
    }

    private List<ClientRequest> sendQueries(long durationMillis) {
        List<ClientRequest> requests = new ArrayList<>();
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += REQUEST_INTERVAL_MILLIS) {
            requests.add(scenario.startQuery(drawKey("s0"), call(Program.createQuery(drawKey("s1"), GET))));
            scenario.runFor(REQUEST_INTERVAL_MILLIS);
        }
        return requests;
    }

    private ServiceKey drawKey(String service) {
        return new ServiceKey(service, "k" + random.nextInt(10_000));
    }
}
