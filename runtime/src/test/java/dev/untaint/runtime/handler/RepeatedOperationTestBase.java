package dev.untaint.runtime.handler;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.untaint.api.Operation;
import dev.untaint.api.Service;
import dev.untaint.api.ValueType;
import dev.untaint.core.record.Value;
import dev.untaint.core.repair.Evaluation;
import dev.untaint.core.repair.FeedItem.OperationCall;
import dev.untaint.core.shard.repair.CleanValues;
import dev.untaint.transport.NodeEventLoop;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;

/** Runs recorded operations again, as a repair does. */
abstract class RepeatedOperationTestBase {
    private final NodeEventLoop loop = new NodeEventLoop("test");

    @AfterEach
    void closeLoop() {
        loop.close();
    }

    /** Runs {@code body} once for each of {@code recordedResults}, starting from {@code base}. */
    <T> List<String> evaluateOperations(Class<T> type, UnaryOperator<T> body, String base, String... recordedResults) {
        Service service = Service.named("shop")
                .operation(new Operation<>(
                        "update", ValueType.json(type), ValueType.INT64, (value, _) -> body.apply(value)))
                .build();
        var host = new ServiceHost(
                service, loop, new DefaultScheduler(), new ContextTickets(0, loop, null, _ -> null), false);
        List<OperationCall> calls = Stream.of(recordedResults)
                .map(result -> new OperationCall(
                        "update", new Value.Int(0), true, OperationCall.listResultShapes(createJson(result))))
                .toList();
        return CleanValues.evaluateAll(host, List.of(new Evaluation(createJson(base), calls, 0)))
                .getFirst()
                .values()
                .stream()
                .map(value -> new String(((Value.Bytes) value).value(), UTF_8).replace('"', '\''))
                .toList();
    }

    private static Value createJson(String text) {
        return new Value.Bytes(text.replace('\'', '"').getBytes(UTF_8));
    }
}
