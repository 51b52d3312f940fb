package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.call;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.shard.stream.ShardOptions;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Counts the log commits that a command waits for in sequence, with and without tracking. The shapes are those of
 * Tamberlo's commands, with each call on a shard of its own.
 */
class CommitCountTest {
    private static final int SERVICE_COUNT = 14;
    /** Longer than all hops of a command together, and shorter than the timeout of an append. */
    private static final long ROUND_MILLIS = 100;

    record Shape(String name, Program root, int untrackedCount, int trackedCount) {
        @Override
        public String toString() {
            return name;
        }
    }

    static Stream<Shape> createShapes() {
        Instruction offerAndStock =
                new Instruction.Call(List.of(Program.createQuery(getKey(2), GET), command(3, GET, add(-1))), false);
        Program checkout = command(1, offerAndStock, call(command(4, GET, add(1))), call(command(5, add(1))), add(1));
        Instruction[] readingCalls = IntStream.range(2, SERVICE_COUNT)
                .mapToObj(service -> call(command(service, GET)))
                .toArray(Instruction[]::new);
        return Stream.of(
                createShape("checkout", checkout, 4, 5),
                createShape("reprice", command(1, GET, call(command(2, add(1)))), 1, 2),
                createShape("save_listing", command(1, add(1), call(command(2, add(1)))), 2, 3),
                createShape("request_payout", command(1, add(1), call(command(2, GET, add(1))), add(1)), 3, 4),
                createShape("grant_points", command(1, add(1)), 1, 2),
                createShape("open_dispute", command(1, call(Program.createQuery(getKey(2), GET)), add(1)), 1, 2),
                createShape("12 nested calls, 4 of which write", createChain(1), 4, 5),
                createShape("12 reading calls in sequence", command(1, readingCalls), 0, 1));
    }

    @ParameterizedTest
    @MethodSource("createShapes")
    void trackingAddsOneCommitHoweverManyStepsRead(Shape shape) {
        assertThat(List.of(countCommits(shape.root, false, false), countCommits(shape.root, true, false)))
                .containsExactly(shape.untrackedCount, shape.trackedCount);
    }

    /** Each root ends with a step without ops. */
    @ParameterizedTest
    @MethodSource("createShapes")
    void aResubmittableCommandAlsoWaitsForItsOutcome(Shape shape) {
        // Without a write, all commits overlap.
        assertThat(countCommits(shape.root, true, true))
                .isEqualTo(shape.untrackedCount == 0 ? 1 : shape.trackedCount + 1);
    }

    @Test
    void commandWithIdempotencyKeyOverlapsNoCommits() {
        assertThat(createShapes().map(shape -> countCommits(shape.root, true, false, "key")))
                .containsExactly(9, 5, 5, 5, 3, 5, 25, 27);
    }

    /** The gateway reads the user's account, and calls {@code callee}. */
    private static Shape createShape(String name, Program callee, int untrackedCount, int trackedCount) {
        return new Shape(name, command(0, GET, call(callee)), untrackedCount, trackedCount);
    }

    private static Program createChain(int service) {
        List<Instruction> instructions = new ArrayList<>(List.of(GET));
        if (service % 3 == 2) {
            instructions.add(add(1));
        }
        if (service < 12) {
            instructions.add(call(createChain(service + 1)));
        }
        return new Program(getKey(service), false, instructions);
    }

    private static Program command(int service, Instruction... instructions) {
        return Program.createCommand(getKey(service), instructions);
    }

    private static ServiceKey getKey(int service) {
        return new ServiceKey(ClusterOptions.getServiceName(service), "k");
    }

    private static int countCommits(Program root, boolean trackingEnabled, boolean resubmittable) {
        return countCommits(root, trackingEnabled, resubmittable, null);
    }

    /** Delivers the log's acknowledgements in rounds, and returns the number of rounds before the response. */
    private static int countCommits(
            Program root, boolean trackingEnabled, boolean resubmittable, @Nullable String idempotencyKey) {
        ShardOptions defaults = ShardOptions.DEFAULTS;
        var options =
                new ShardOptions(defaults.limits(), trackingEnabled, defaults.cacheBytes(), defaults.timeoutMillis());
        var scenario =
                new Scenario(new ClusterOptions(2, SERVICE_COUNT, 1, ClusterOptions.LONG_RETENTION_MILLIS, 0, options));
        IntStream.range(0, SERVICE_COUNT).forEach(service -> scenario.waitUntilServing(getKey(service)));
        if (!resubmittable) {
            scenario.getSimulation().getDeployment().disableReplay();
        }
        ClientRequest request = scenario.getSimulation()
                .getClients()
                .submit(scenario.getShard(root.target()).getNewestInstance(), USER, root, idempotencyKey);
        for (int commitCount = 0; ; commitCount++) {
            var hold = scenario.holdMessages(envelope -> envelope.message() instanceof StreamMessage.AppendAck);
            scenario.runFor(ROUND_MILLIS);
            if (!request.isPending()) {
                assertThat(request.isAcknowledged()).isTrue();
                return commitCount;
            }
            hold.release();
        }
    }
}
