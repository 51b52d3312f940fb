package dev.untaint.server.admin.format;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.coordinator.Repair;
import dev.untaint.control.coordinator.RepairStatus;
import dev.untaint.model.id.Stamp;
import dev.untaint.model.repair.TraceCounts;
import dev.untaint.model.selector.Selector;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class RepairStatusJsonTest {
    @Test
    void lostCountsOfAnAdoptedRepairAreNull() {
        var counts = new TraceCounts(0, 2, 0, 0);
        var done = new Repair.Done(new Repair.Committed(1, Stamp.ZERO, counts, true), 0, 0, 1);
        var selector = new Selector("forger", 0, 1, null, null);
        var repair = new Repair(1, selector, "", "", 0, 1, new Repair.Plan(counts, 0, null), done, 0, null);

        JsonNode json = RepairStatusJson.create(
                new RepairStatus(repair, RepairStatus.Phase.DONE, List.of(), counts, 0, 0), 1, List.of());

        assertThat(json.required("tainted_requests").longValue()).isEqualTo(2);
        assertThat(List.of("marked_requests", "changed_fields"))
                .allMatch(name -> json.required(name).isNull());
        assertThat(json.has("effects")).as("only the summary counts effects").isFalse();
        assertThat(json.toString()).contains("accepted loss").doesNotContain("matches no command");
    }
}
