package dev.untaint.cli.incident;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class StatusPrinterTest {
    @Test
    void describesIdCountsAsTheResultOfTheCriteria() {
        JsonNode selector = JsonMapper.shared().readTree("""
                {"principal": "op-7", "from": null, "to": "2027-01-07T10:00:00Z", "request_id_count": 1,
                 "trace_id_count": null, "included_id_count": 2, "criteria": "service s0"}
                """);

        assertThat(StatusPrinter.describeSelector(selector))
                .isEqualTo("principal \"op-7\", to \"2027-01-07T10:00:00Z\", service s0, resolved to 1 request id,"
                        + " and 2 added ids");
    }
}
