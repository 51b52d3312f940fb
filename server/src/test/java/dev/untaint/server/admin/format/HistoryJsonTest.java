package dev.untaint.server.admin.format;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.KeyedRun;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.StepDetails.PairedEmit;
import dev.untaint.model.record.StoredRecord;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.record.Value;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;

/** The export has a deferred emit once, in the step of its handler, and the updates of a derived read. */
class HistoryJsonTest {
    private static final long EFFECT_ID = 9;
    private static final List<Op> READS = List.of(new Op.Get("rate", 0), new Op.GetAll());

    @Test
    void deferredEmitIsInProgramOrder() {
        assertThat(exportOps(createStep("0", READS, List.of(new StepDetails.DeferredOp(0, 1)))))
                .containsExactly("get", "emit", "get_all");
    }

    @Test
    void deferredEmitOfSchemaVersion6FollowsTheOps() {
        assertThat(exportOps(createStep("0", READS, List.of()))).containsExactly("get", "get_all", "emit");
    }

    @Test
    void stepThatReleasesADeferredEmitHasNoLine() {
        List<Op> ops = List.of(new Op.Emit(EFFECT_ID, "payout", new byte[0], 0));

        assertThat(exportOps(createStep(StreamRecord.EmitsDeferred.EMIT_PATH, ops, List.of())))
                .isEmpty();
    }

    @Test
    void derivedReadHasItsUpdatesAndReads() {
        String json = formatDerivedRead(List.of(
                new Op.DiscardedUpdate(null, new Value.Int(-2), List.of(), null),
                new Op.DiscardedUpdate("clear", Value.ABSENT, List.of(new Op.AtLeast("a", 1, false)), Value.ABSENT)));

        assertThat(json).isEqualToIgnoringWhitespace("""
                {"op": "get", "field": "a", "version": 7, "derived": true, "updates": [
                 {"operation": null, "argument": -2, "checks": []},
                 {"operation": "clear", "argument": null, "checks": [{"value": 1, "result": false}],
                  "read_value": null}]}
                """);
    }

    @Test
    void detailedDerivedReadIsBounded() {
        var update = new Op.DiscardedUpdate(null, new Value.Int(1), List.of(new Op.AtLeast("a", 1, true)), null);

        assertThat(formatDerivedRead(Collections.nCopies(100_000, update)))
                .contains("omitted_updates")
                .hasSizeLessThan(4 << 20);
    }

    @Test
    void exportsImplicitBoundsSeparatelyFromTheHandlersOps() {
        List<Op> ops = List.of(new Op.AtLeast("a", 2, true, true), new Op.GetAll());

        JsonNode line = exportLines(createStep("0", ops, List.of())).findFirst().orElseThrow();

        assertThat(line.path("ops").findValuesAsString("op")).containsExactly("get_all", "emit");
        assertThat(line.path("implicit_ops").toString()).isEqualToIgnoringWhitespace("""
                [{"op": "at_least", "field": "a", "value": 2, "result": true}]
                """);
        assertThat(exportLines(createStep("0", READS, List.of()))).noneMatch(other -> other.has("implicit_ops"));
    }

    @Test
    void exportsADerivedReadWithoutUpdatesAsImplicit() {
        List<Op> ops = List.of(new Op.DerivedRead("a", 7, List.of()), new Op.GetAll());

        JsonNode line = exportLines(createStep("0", ops, List.of())).findFirst().orElseThrow();

        assertThat(line.path("ops").findValuesAsString("op")).containsExactly("get_all", "emit");
        assertThat(line.path("implicit_ops").findValuesAsString("field")).containsExactly("a");
    }

    private static String formatDerivedRead(List<Op.DiscardedUpdate> updates) {
        var topology = new Topology(1, List.of(new ShardInfo(0, "s0", 0, 0)));
        return HistoryJson.describeOp(topology, new Op.DerivedRead("a", 7, updates))
                .toString();
    }

    private static StreamRecord.Step createStep(
            String callPath, List<Op> ops, List<StepDetails.DeferredOp> deferredOps) {
        var paired = new PairedEmit(0, EFFECT_ID, true, false, new PairedEmit.Pairing("payout", 1, Ids.NONE, 0, false));
        var details = new StepDetails(
                0,
                null,
                List.of(),
                false,
                Outcome.OK,
                null,
                List.of(paired),
                new KeyedRun(1, 2),
                null,
                false,
                deferredOps,
                0);
        var request = new RequestInfo(2, Ids.NONE, "buyer", TraceId.NONE);
        return new StreamRecord.Step(
                request,
                callPath,
                "shop",
                "order",
                1,
                1,
                ops,
                null,
                0,
                null,
                Timestamps.createFirst(Ids.START_MILLIS + 1),
                details);
    }

    private static List<String> exportOps(StreamRecord.Step step) {
        return exportLines(step)
                .flatMap(line -> line.path("ops").valueStream())
                .map(op -> op.path("op").asString())
                .toList();
    }

    private static Stream<JsonNode> exportLines(StreamRecord.Step step) {
        StreamRecord decoded = StreamRecord.CODEC.decode(StreamRecord.CODEC.encode(step));
        var bytes = new ByteArrayOutputStream();
        try (JsonGenerator json = Json.MAPPER.createGenerator(bytes)) {
            new HistoryJson(json, new Topology(1, List.of(new ShardInfo(0, "s0", 0, 0))), false)
                    .writeRecord(new StoredRecord(0, 0, 1, decoded));
        }
        return bytes.toString(StandardCharsets.UTF_8).lines().map(Json.MAPPER::readTree);
    }
}
