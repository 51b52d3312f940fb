package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.client.AdminClient;
import dev.untaint.client.ApplyBound;
import dev.untaint.client.ApplyOption;
import dev.untaint.client.CallResponse;
import dev.untaint.client.RepairRequest;
import dev.untaint.client.Selector;
import dev.untaint.testkit.PayoutService.BankState;
import dev.untaint.testkit.PayoutService.Payment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * After any repairs and outages of the bank, an operator who closes every row has made the payments equal the
 * corrected history's emits. {@code -Duntaint.payoutSeeds=N} runs more seeds.
 */
class RandomPayoutsTest {
    private static final int REPAIR_COUNT = 10;
    private static final int MAX_OPERATOR_ROUNDS = 10;
    private static final List<String> KEYS = List.of("ada", "bob");

    /** Few distinct payloads make effects pair across requests. */
    private static final List<Long> RATES = List.of(0L, 1L, 100L, 10_000L);

    private final PayoutService service = new PayoutService();
    private final List<String> transcript = new ArrayList<>();
    private final List<String> repairIds = new ArrayList<>();
    private final List<String> revertibleIds = new ArrayList<>();
    private final List<String> principals = new ArrayList<>();
    private final List<Command> commands = new ArrayList<>();

    private record Command(String key, String handler, String type, String idempotencyKey) {}

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("untaint.payoutSeeds", 3));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    @Timeout(300)
    void paymentsEqualTheCorrectedEmits(long seed, @TempDir Path directory) throws InterruptedException {
        Random random = new Random(Long.hashCode(seed * 0x9E3779B97F4A7C15L));
        try (TestCluster cluster = TestCluster.start(directory, service.createService())) {
            var operator = new WorklistOperator(cluster.getAdminClient(), service, random, transcript);
            for (int index = 0; index < REPAIR_COUNT; index++) {
                if (random.nextBoolean()) {
                    service.bankState = drawElement(random, List.of(BankState.values()));
                }
                transcript.add("the bank's state is " + service.bankState);
                sendCommands(cluster, random);
                applyRepair(cluster.getAdminClient(), drawRepair(random));
                operator.handleRows(repairIds, 0.4);
            }
            service.bankState = BankState.UP;
            int openCount = 1;
            for (int round = 0; round < MAX_OPERATOR_ROUNDS && openCount > 0; round++) {
                cluster.awaitQuiescence();
                openCount = operator.handleRows(repairIds, 1);
            }

            String description = String.join("\n", transcript) + "\n" + service.payments + operator.manualPayments;
            assertThat(openCount).as(description).isZero();
            assertThat(sumPayments(operator)).as(description).isEqualTo(readDueAmounts(cluster));
        }
    }

    private void sendCommands(TestCluster cluster, Random random) throws InterruptedException {
        for (int count = principals.isEmpty() ? 20 : random.nextInt(12); count > 0; count--) {
            String key = KEYS.get(random.nextInt(4) / 3);
            if (principals.size() < KEYS.size() || random.nextInt(5) == 0) {
                principals.add("user-" + principals.size());
                long rate = drawElement(random, RATES);
                cluster.call(principals.getLast(), PayoutService.SET_RATE, key, rate);
                transcript.add(principals.getLast() + " sets the rate of " + key + " to " + rate);
            } else if (!repairIds.isEmpty() && !commands.isEmpty() && random.nextBoolean()) {
                // A command that a repair has undone runs anew.
                sendCommand(cluster, drawElement(random, commands));
            } else {
                var handler = random.nextInt(4) == 0 ? PayoutService.PAY_IN_CHILD : PayoutService.PAY;
                String type = drawElement(random, PayoutService.TYPES);
                commands.add(new Command(key, handler.name(), type, "command-" + commands.size()));
                sendCommand(cluster, commands.getLast());
            }
        }
    }

    private void sendCommand(TestCluster cluster, Command command) throws InterruptedException {
        CallResponse response = cluster.getServiceClient()
                .callIdempotently(
                        "seller",
                        "payouts",
                        command.key,
                        command.handler,
                        "\"" + command.type + "\"",
                        command.idempotencyKey,
                        Duration.ofMinutes(1));
        transcript.add(command + ": " + response.status() + " " + response.getRequestId());
    }

    private RepairRequest drawRepair(Random random) {
        if (!revertibleIds.isEmpty() && random.nextBoolean()) {
            String id = revertibleIds.remove(random.nextInt(revertibleIds.size()));
            return random.nextBoolean() ? RepairRequest.revert(id) : RepairRequest.resubmit(id);
        }
        Selector selector = Selector.ofPrincipal(drawElement(random, principals));
        revertibleIds.add(Integer.toString(repairIds.size() + 1));
        return random.nextBoolean() ? RepairRequest.remove(selector) : RepairRequest.replay(selector);
    }

    private void applyRepair(AdminClient admin, RepairRequest request) throws InterruptedException {
        String id = admin.createRepair(request, false);
        transcript.add("repair " + id + ": " + request);
        admin.awaitRepair(id, status -> status.getState().equals("planned"));
        admin.applyRepair(id, ApplyBound.NONE, ApplyOption.ALLOW_COMPENSATIONS);
        admin.awaitRepair(id, status -> status.getState().equals("done"));
        admin.awaitSweep(id);
        repairIds.add(id);
    }

    private Map<String, Long> sumPayments(WorklistOperator operator) {
        Map<String, Long> sums = new TreeMap<>();
        KEYS.forEach(key -> PayoutService.TYPES.forEach(type -> sums.put(key + " " + type, 0L)));
        Stream.concat(service.payments.values().stream(), operator.manualPayments.values().stream())
                .forEach((Payment payment) ->
                        sums.merge(payment.key() + " " + payment.type(), payment.amount(), Long::sum));
        return sums;
    }

    private static Map<String, Long> readDueAmounts(TestCluster cluster) throws InterruptedException {
        Map<String, Long> amounts = new TreeMap<>();
        for (String key : KEYS) {
            for (String type : PayoutService.TYPES) {
                amounts.put(
                        key + " " + type,
                        Objects.requireNonNull(cluster.call("auditor", PayoutService.GET_DUE, key, type)));
            }
        }
        return amounts;
    }

    private static <T> T drawElement(Random random, List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
