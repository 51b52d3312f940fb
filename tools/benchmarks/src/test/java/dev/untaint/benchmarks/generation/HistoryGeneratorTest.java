package dev.untaint.benchmarks.generation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.untaint.benchmarks.ClusterMonitor;
import dev.untaint.benchmarks.ManagedCluster;
import dev.untaint.benchmarks.profile.Profile;
import dev.untaint.benchmarks.profile.ProfileReader;
import dev.untaint.benchmarks.workload.UserRequest;
import dev.untaint.benchmarks.workload.Workload;
import dev.untaint.client.AdminClient;
import dev.untaint.client.ServiceClient;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.NodeConfig;
import dev.untaint.examples.tamberlo.Audit;
import dev.untaint.examples.tamberlo.Gateway;
import dev.untaint.examples.tamberlo.Ledger;
import dev.untaint.examples.tamberlo.Requests;
import dev.untaint.examples.tamberlo.Tamberlo;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.ClusterLayout;
import dev.untaint.launcher.InProcessCluster;
import dev.untaint.launcher.Ports;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.QueryReads;
import dev.untaint.model.record.ResumePoint;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.StoredRecord;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.storage.SegmentHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryGeneratorTest {
    private static final long END_MILLIS =
            Ids.START_MILLIS + Duration.ofDays(365).toMillis();

    @TempDir
    Path directory;

    /** With few sellers, many speculative executions are stale. */
    @Test
    void generatesTheSameBytesOnAnyThreadsAndForAnyShards() {
        Profile profile = readProfile(6_000);
        ClusterFile cluster = ClusterLayout.createClusterFile(
                ManagedCluster.createSpec(profile, true).build(), directory);
        Map<Integer, List<StreamRecord>> all = generate(profile, cluster, _ -> true, 1);
        for (int remainder : List.of(0, 1)) {
            Map<Integer, List<StreamRecord>> part = generate(profile, cluster, id -> id % 2 == remainder, 4);
            assertThat(part).hasSize(all.size() / 2);
            part.forEach((shardId, records) ->
                    assertThat(encode(records)).isEqualTo(encode(Objects.requireNonNull(all.get(shardId)))));
        }
    }

    @Test
    void hasTheShapeOfALiveHistory() throws Exception {
        Profile profile = readProfile(200);
        ClusterDirectory files = ClusterDirectory.create(
                directory,
                ManagedCluster.createSpec(profile, true)
                        .basePort(Ports.findFreeRange(50))
                        .build());
        Map<Integer, List<StreamRecord>> live = runLive(profile, files);
        Map<Integer, List<StreamRecord>> generated = generate(profile, files.readClusterFile(), _ -> true, 2);

        assertThat(generated.keySet()).hasSize(12).isEqualTo(live.keySet());
        live.forEach((shardId, records) -> assertThat(describeRecords(Objects.requireNonNull(generated.get(shardId))))
                .containsExactlyElementsOf(describeRecords(records)));
        assertThat(countStepBytes(generated)).isCloseTo(countStepBytes(live), withinPercentage(3));
    }

    private static Profile readProfile(int commandCount) {
        return ProfileReader.readPackaged(
                "demo",
                Map.of(
                        "history.commands",
                        Integer.toString(commandCount),
                        "attack.payout_rates",
                        "4",
                        "attack.loyalty_balances",
                        "4",
                        "population.buyers",
                        "10",
                        "population.sellers",
                        "6",
                        "population.listings_per_seller",
                        "5"));
    }

    private static Map<Integer, List<StreamRecord>> generate(
            Profile profile, ClusterFile cluster, IntPredicate isSelected, int threadCount) {
        var generator = new HistoryGenerator(profile, cluster, END_MILLIS, _ -> {});
        Map<Integer, List<StreamRecord>> streams = new TreeMap<>();
        cluster.toTopology().getShards().stream()
                .mapToInt(ShardInfo::id)
                .filter(isSelected)
                .forEach(shardId -> {
                    List<StreamRecord> stream = streams.computeIfAbsent(shardId, _ -> new ArrayList<>());
                    generator.addSink(List.of(shardId), (_, _, records, _) -> () -> stream.addAll(records));
                });
        generator.run(threadCount);
        return streams;
    }

    /** Sends the same commands and queries over HTTP, one after another, and returns what the log has stored. */
    private Map<Integer, List<StreamRecord>> runLive(Profile profile, ClusterDirectory files) throws Exception {
        var workload = new Workload(profile);
        ClusterFile cluster = files.readClusterFile();
        try (var nodes = InProcessCluster.start(files, new Tamberlo());
                var client = new ServiceClient(cluster);
                var admin = new AdminClient(cluster);
                var monitor = new ClusterMonitor(cluster, admin)) {
            var schedule = new Schedule(profile, workload, END_MILLIS);
            for (UserRequest command : schedule.drawCommands(0, schedule.getSlotCount())) {
                send(client, Objects.requireNonNull(command));
            }
            LongFunction<UserRequest> queries = workload.createQuerySource();
            for (long index = 0; index < schedule.countQueries(schedule.getSlotCount()); index++) {
                send(client, queries.apply(index));
            }
            monitor.waitUntilIdle();
            cluster.getServiceNodes().forEach(node -> nodes.stopNode(node.name()));
            admin.post("/v1/checkpoints", Map.of());
            return readStreams(
                    cluster,
                    cluster.getNode(admin.getClusterStatus()
                            .required("log_leaders")
                            .valueStream()
                            .findFirst()
                            .orElseThrow()
                            .stringValue()));
        }
    }

    private static void send(ServiceClient client, UserRequest request) throws InterruptedException {
        client.call(request.user(), Gateway.NAME, request.user(), request.kind().getHandlerName(), request.body())
                .requireSuccess();
        // Whether a later payout finds a balance depends on the settlement.
        while (request.body() instanceof Requests.Checkout checkout && !isSettled(client, checkout.order())) {
            Thread.sleep(1);
        }
    }

    private static boolean isSettled(ServiceClient client, String order) throws InterruptedException {
        var request = new Audit.Request(Ledger.NAME, List.of(order));
        return client.call(Audit.PRINCIPAL, Gateway.NAME, Audit.PRINCIPAL, Audit.EXPORT_KEYS.name(), request)
                .requireSuccess()
                .body()
                .at("/keys/0/integers")
                .has(Ledger.SETTLED_RATE.name());
    }

    private Map<Integer, List<StreamRecord>> readStreams(ClusterFile cluster, NodeConfig node) throws IOException {
        Map<Integer, List<StreamRecord>> streams = new TreeMap<>();
        Predicate<StoredRecord> collector = stored -> streams.computeIfAbsent(stored.shardId(), _ -> new ArrayList<>())
                .add(stored.record());
        try (Stream<Path> checkpoints = Files.list(node.dataDirectory().resolve("log-0/checkpoints"));
                SegmentHistory history = SegmentHistory.open(
                        directory.resolve("reader"),
                        checkpoints.max(Comparator.naturalOrder()).orElseThrow().resolve("state"),
                        cluster::toTopology,
                        true,
                        _ -> {})) {
            history.scan(0, history.getEndOffset(), collector);
            history.scanQueryBatches(0, history.getEndOffset(), collector);
        }
        return streams;
    }

    /** Leaves out what depends on timing: the order, ids, times, values and the boundaries of batches. */
    private static List<String> describeRecords(List<StreamRecord> records) {
        return records.stream()
                .flatMap(record -> switch (record) {
                    case StreamRecord.Step step -> Stream.of(describeStep(step));
                    case StreamRecord.QueryBatch batch ->
                        QueryReads.decode(batch.compressedReads()).stream()
                                .filter(read -> !read.principal().equals(Audit.PRINCIPAL))
                                .map(read -> "read " + read.principal() + " " + read.key() + " " + read.ops());
                    case StreamRecord.MarkersExpired _,
                            StreamRecord.EntriesDeleted _,
                            StreamRecord.TimestampsReserved _ -> Stream.<String>empty();
                    default -> Stream.of(record.getClass().getSimpleName());
                })
                .sorted()
                .toList();
    }

    private static String describeStep(StreamRecord.Step step) {
        return Arrays.asList(
                        step.request().principal(),
                        step.request().parentId() != Ids.NONE,
                        step.callPath(),
                        step.key(),
                        step.handler(),
                        step.input() != null,
                        step.childDueMillis() != 0,
                        step.outcome(),
                        step.timestamp() != Timestamps.NONE,
                        describeDetails(step.details()),
                        step.ops().stream()
                                .map(op -> op.getClass().getSimpleName()
                                        + (op instanceof Op.FieldOp field ? " " + field.field() : ""))
                                .toList())
                .toString();
    }

    private static List<?> describeDetails(StepDetails details) {
        ResumePoint point = details.resumePoint();
        return Arrays.asList(
                details.stepIndex(),
                details.calleeInput() != null,
                details.suspensions().stream()
                        .map(suspension -> suspension.replies().size())
                        .toList(),
                details.callOutcome(),
                details.output() != null,
                point != null
                        ? List.of(
                                point.owner().getClass(),
                                point.recordIndex(),
                                point.callCount(),
                                point.mayHaveOutputs(),
                                point.observedFields().size())
                        : null);
    }

    private static long countStepBytes(Map<Integer, List<StreamRecord>> streams) {
        return streams.values().stream()
                .flatMap(List::stream)
                .filter(StreamRecord.Step.class::isInstance)
                .mapToLong(step -> StreamRecord.CODEC.encode(step).length)
                .sum();
    }

    private static byte[] encode(List<StreamRecord> records) {
        var writer = new ByteWriter();
        records.forEach(record -> StreamRecord.CODEC.write(writer, record));
        return writer.toByteArray();
    }
}
