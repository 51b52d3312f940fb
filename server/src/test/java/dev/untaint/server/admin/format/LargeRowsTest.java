package dev.untaint.server.admin.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.Op;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StoredRecord;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.record.Value;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Rows of requests that are within every limit of a shard. */
class LargeRowsTest {
    private static final int MAX_ROW_BYTES = 5 << 20;

    @Test
    void omitsTheLargeValuesThatARowHasNoRoomFor() {
        Op delete = new Op.Put("f", new Value.Bytes(new byte[500_000]), Value.ABSENT);

        JsonNode row = createRow(Collections.nCopies(60, delete));

        assertThat(Json.MAPPER.writeValueAsBytes(row).length).isLessThan(MAX_ROW_BYTES);
        assertThat(row.path("ops")).hasSize(60);
        assertThat(row.at("/ops/0/before").asString()).hasSize(500_000);
        assertThat(row.at("/ops/59/before/omitted_bytes").asInt()).isEqualTo(500_000);
    }

    @Test
    void countsTheOpsThatARowHasNoRoomFor() {
        JsonNode row = createRow(Collections.nCopies(30_000, new Op.Get("\u0001".repeat(1_000), 1)));

        assertThat(Json.MAPPER.writeValueAsBytes(row).length).isLessThan(MAX_ROW_BYTES);
        assertThat(row.path("ops").size() + row.path("omitted_ops").asInt()).isEqualTo(30_000);
    }

    @Test
    void buildsNoLargeTreeOfADocument() {
        String document = "[" + "[],".repeat(200_000) + "[]]";

        assertThat(Json.parseDocument(document.getBytes(UTF_8)).isString()).isTrue();
        assertThat(Json.parseDocument(new byte[1_000]).has("base64")).isTrue();
        assertThat(Json.parseDocument(new byte[] {'"', -1, '"'}).has("base64")).isTrue();
    }

    @Test
    void readsTheRowOfTheLongestNumber() {
        JsonNode number = Json.parseDocument(("1." + "0".repeat(998) + "e-2").getBytes(UTF_8));
        ObjectNode row = Json.createObject().set("input", number);

        assertThat(number.isNumber()).isTrue();
        assertThat(Json.parseRow(Json.MAPPER.writeValueAsBytes(row))).isEqualTo(row);
    }

    @Test
    void retainsNoMemberName() {
        byte[] row = "{\"name\":1}".getBytes(UTF_8);

        assertThat(Json.parseRow(row).propertyNames().iterator().next())
                .isNotSameAs(Json.parseRow(row).propertyNames().iterator().next());
        assertThat(Json.parseDocument(row).propertyNames().iterator().next())
                .isNotSameAs(Json.parseDocument(row).propertyNames().iterator().next());
    }

    private static JsonNode createRow(List<Op> ops) {
        StepPage page = new StepPage(new Topology(1, List.of(new ShardInfo(0, "s0", 0, 0))), 1);
        RequestInfo request = new RequestInfo(2, 0, "mallory", TraceId.NONE);
        page.offer(new StoredRecord(0, 0, 1, new StreamRecord.Step(request, "", "k", "run", 0, 0, ops, null, 0, null)));
        return page.getRows().getFirst();
    }
}
