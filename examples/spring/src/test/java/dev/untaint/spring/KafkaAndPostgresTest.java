package dev.untaint.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairRequest;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.launcher.Ports;
import dev.untaint.runtime.EmbeddedShard;
import dev.untaint.server.LogNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.LongDeserializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.http.MediaType;
import org.springframework.web.client.RestClient;

/** An attack on the payouts service passes Kafka into the ledger, and its change feed into PostgreSQL. */
@EnabledIfEnvironmentVariable(named = "UNTAINT_POSTGRES_BIN", matches = ".+")
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class KafkaAndPostgresTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final int SALE_COUNT = 100;

    /** The payouts of {@link #SALE_COUNT} sales at the honest rate. */
    private static final long HONEST_CENTS = SALE_COUNT * 800;

    private final Deque<AutoCloseable> resources = new ArrayDeque<>();
    private Servers servers;
    private AdminClient admin;
    private RestClient payouts;
    private RestClient ledger;
    private String kafkaAddress;
    private String databaseUrl;
    private List<String> ledgerArguments;

    @BeforeEach
    void startServices(@TempDir Path directory) throws Exception {
        ClusterSpec.Builder spec =
                ClusterSpec.builder("shop").service("payouts", 1).service("ledger", 1);
        ClusterDirectory files = ClusterDirectory.create(
                directory.resolve("cluster"),
                spec.basePort(Ports.findFreeRange(spec.build())).build());
        Path clusterFile = files.getClusterFilePath();
        files.readClusterFile().getLogNodes().forEach(node -> resources.push(LogNode.start(clusterFile, node.name())));
        admin = new AdminClient(files.readClusterFile());
        servers = new Servers(directory);
        resources.push(admin);
        resources.push(servers);
        int port = Ports.findFreeRange(5);
        kafkaAddress = servers.startKafka(port);
        databaseUrl = servers.startPostgres(Path.of(System.getenv("UNTAINT_POSTGRES_BIN")), port + 2);
        String token = admin.post("/v1/tokens", Map.of("name", "balance-table", "role", "operator"))
                .path("token")
                .asString();
        List<String> common = List.of(
                "--server.address=127.0.0.1",
                "--spring.main.banner-mode=off",
                "--logging.level.root=warn",
                "--untaint.cluster-file=" + clusterFile);
        resources.push(new SpringApplicationBuilder(PayoutsApplication.class)
                .initializers(context -> context.getBeanFactory()
                        .registerSingleton("authentication", SpringServicesTest.createAuthentication()))
                .run(addArguments(
                        common,
                        "--untaint.node=payouts-0",
                        "--server.port=" + (port + 3),
                        "--kafka.servers=" + kafkaAddress)));
        ledgerArguments = List.of(addArguments(
                common,
                "--untaint.node=ledger-0",
                "--server.port=" + (port + 4),
                "--postgres.url=" + databaseUrl,
                "--untaint.token-file=" + Files.writeString(directory.resolve("token"), token)));
        payouts = RestClient.create("http://127.0.0.1:" + (port + 3));
        ledger = RestClient.create("http://127.0.0.1:" + (port + 4));
    }

    @AfterEach
    void stopServices() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
    }

    @Test
    void replayCorrectsBothServicesAndTheTableDespiteAKilledAndLaggingConsumer() throws Exception {
        Process consumer = startLedger("--kafka.servers=" + kafkaAddress);
        waitForValues(0, 0);
        setRate("ada", 80);
        addSales();
        waitForValues(HONEST_CENTS, HONEST_CENTS);
        setRate("mallory", 500);
        addSales();
        await().atMost(TIMEOUT).until(() -> readTable() > HONEST_CENTS);
        consumer.destroyForcibly().waitFor();
        addSales();
        admin.pollUntil("/v1/status", status -> status.path("pending_effects").asLong() == 0);

        Process withoutConsumer = startLedger();
        String repairId = admin.createRepair(RepairRequest.replay(Selector.ofPrincipal("mallory")), true);
        admin.awaitRepair(repairId, RepairStatus::isDone);
        waitForValues(3 * HONEST_CENTS, HONEST_CENTS);

        admin.getWorklistSummary(repairId);
        admin.post(
                AdminClient.getRepairPath(repairId) + "/worklist/releases",
                Map.of("status", "changed", "note", "corrected"));
        withoutConsumer.destroyForcibly().waitFor();
        sendInvalidMessages();
        startLedger("--kafka.servers=" + kafkaAddress);
        // The topic still has forged payouts, which the ledger must refuse.
        addSales();
        waitForValues(4 * HONEST_CENTS, 4 * HONEST_CENTS);
        assertThat(readDeadLetters(2)).containsExactly(5L, 6L);
    }

    /** One has the token of another cluster, and one has no headers. */
    private void sendInvalidMessages() throws Exception {
        try (Producer<String, Long> producer = PayoutsApplication.createProducer(kafkaAddress)) {
            var message = new ProducerRecord<>(PayoutsApplication.TOPIC, "ada", 5L);
            message.headers()
                    .add(PayoutsApplication.EFFECT_ID_HEADER, "effect".getBytes(StandardCharsets.UTF_8))
                    .add(EmbeddedShard.CAUSE_HEADER, "token".getBytes(StandardCharsets.UTF_8));
            producer.send(message).get();
            producer.send(new ProducerRecord<>(PayoutsApplication.TOPIC, "ada", 6L))
                    .get();
        }
    }

    private List<Long> readDeadLetters(int minCount) {
        Map<String, Object> settings = Map.of("bootstrap.servers", kafkaAddress, "auto.offset.reset", "earliest");
        List<Long> values = new ArrayList<>();
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new LongDeserializer())) {
            consumer.assign(consumer.partitionsFor(PayoutConsumer.DEAD_LETTER_TOPIC).stream()
                    .map(info -> new TopicPartition(info.topic(), info.partition()))
                    .toList());
            while (values.size() < minCount) {
                consumer.poll(Duration.ofSeconds(1)).forEach(message -> values.add(message.value()));
            }
        }
        return values;
    }

    private Process startLedger(String... arguments) throws IOException {
        return servers.startJava(LedgerApplication.class.getName(), addArguments(ledgerArguments, arguments));
    }

    private void waitForValues(long totalCents, long balanceCents) {
        await().atMost(TIMEOUT)
                .ignoreExceptions()
                .untilAsserted(
                        () -> assertThat(List.of(getValue(payouts, "total"), getValue(ledger, "balance"), readTable()))
                                .containsExactly(totalCents, balanceCents, balanceCents));
    }

    private static long getValue(RestClient service, String name) {
        return service.get().uri("/sellers/ada/" + name).retrieve().requiredBody(Long.class);
    }

    private long readTable() throws SQLException {
        try (Connection database = DriverManager.getConnection(databaseUrl);
                Statement query = database.createStatement();
                ResultSet row = query.executeQuery("SELECT cents FROM balances WHERE seller_id = 'ada'")) {
            return row.next() ? row.getLong(1) : 0;
        }
    }

    private void setRate(String user, long percent) {
        sendCommand(payouts.put().uri("/sellers/ada/rate"), user, percent);
    }

    private void addSales() {
        for (int index = 0; index < SALE_COUNT; index++) {
            sendCommand(payouts.post().uri("/sellers/ada/sales"), "buyer", 1_000);
        }
    }

    private static void sendCommand(RestClient.RequestBodySpec request, String user, long input) {
        request.header("Test-User", user)
                .contentType(MediaType.APPLICATION_JSON)
                .body(input)
                .retrieve()
                .toBodilessEntity();
    }

    private static String[] addArguments(List<String> first, String... others) {
        return Stream.concat(first.stream(), Stream.of(others)).toArray(String[]::new);
    }
}
