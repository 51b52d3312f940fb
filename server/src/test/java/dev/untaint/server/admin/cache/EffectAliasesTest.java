package dev.untaint.server.admin.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.cluster.MemoryBudget;
import dev.untaint.core.record.Ids;
import dev.untaint.core.report.scan.ReportMemory;
import dev.untaint.core.report.worklist.EffectIdStorage;
import dev.untaint.core.report.worklist.Worklist;
import dev.untaint.faults.ExpectedFailure;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

/** Requests have ids below 10, effects from 10 on, and aliases from 20 on. */
class EffectAliasesTest {
    private final List<ObjectNode> effects = new ArrayList<>();
    private final List<ObjectNode> withheldEffects = new ArrayList<>();
    private final List<ObjectNode> repetitions = new ArrayList<>();

    @Test
    void selectsTheEffectWithTheSamePayloadAndOriginal() throws Exception {
        effects.addAll(List.of(createRow(10, 1, "fee"), createRow(11, 2, "tax"), createRow(12, 2, "fee")));
        addAlias(20, 1, "fee", 2);

        assertThat(listResolvedIds()).containsExactly(12L);
    }

    @Test
    void pairsTheEqualEmitsOfEachRunInOrder() throws Exception {
        effects.addAll(List.of(createRow(11, 2, "fee"), createRow(10, 1, "fee")));
        addAlias(20, 1, "fee", 1, 2);
        addAlias(21, 1, "fee", 1, 2);
        addAlias(22, 1, "fee", 1, 2);
        addAlias(23, 2, "fee", 3, 1, 2);

        assertThat(listResolvedIds()).containsExactly(10L, 11L, 11L, 10L);
    }

    @Test
    void resolvesARetainedCopyAndALaterRepetitionOfAnAlias() throws Exception {
        effects.addAll(List.of(createRow(10, 2, "fee"), createRow(11, 4, "fee")));
        addAlias(20, 1, "fee", 1, 2);
        addAlias(20, 1, "fee", 1);
        repetitions.add(createRow(20, 5, "fee"));

        assertThat(listResolvedIds()).containsExactly(10L, 10L, 10L);
    }

    @Test
    void resolvesARepetitionOfAWithheldEffect() throws Exception {
        withheldEffects.add(createRow(10, 2, "fee").put("status", "new_effect").put(WorklistSection.EPOCH_MEMBER, 1));
        addAlias(20, 2, "fee", 2, 1);

        assertThat(listResolvedIds()).containsExactly(10L);
    }

    @Test
    void keepsTheIdOfAnEffect() throws Exception {
        effects.addAll(List.of(createRow(10, 1, "fee"), createRow(11, 1, "fee")));
        addAlias(11, 1, "fee", 1);

        assertThat(listResolvedIds()).containsExactly(11L);
    }

    /** A command's new run has no list of the original's descendants. */
    @Test
    void keepsTheIdOfAChildsEffectThatEqualsItsParents() throws Exception {
        effects.addAll(List.of(createRow(10, 1, "fee"), createRow(11, 2, "fee")));
        addAlias(10, 1, "fee", 1);
        addAlias(11, 1, "fee", 1);

        assertThat(listResolvedIds()).containsExactly(10L, 11L);
    }

    @Test
    void selectsTheOnlyEqualEffectUnlessRecordsAreMissing() throws Exception {
        effects.add(createRow(10, 2, "fee"));
        addAlias(20, 1, "fee", 1);
        assertThat(listResolvedIds()).containsExactly(10L);

        effects.add(Json.createObject().put(WorklistSection.INCOMPLETE_MEMBER, true));
        assertThat(listResolvedIds()).containsExactly(20L);
    }

    /** Request 2 is a child of request 1, which no retained record says. */
    @Test
    @ExpectedFailure(message = "the effect of the original's child")
    void selectsAmongEqualEffectsWithoutTheDescendants() throws Exception {
        effects.addAll(List.of(createRow(10, 2, "fee"), createRow(11, 4, "fee")));
        addAlias(20, 1, "fee", 1);

        assertThat(listResolvedIds()).doesNotContain(11L);
        assertThat(listResolvedIds()).as("the effect of the original's child").containsExactly(10L);
    }

    /** The first of {@code earlierRequestIds} is the original. */
    private void addAlias(long aliasId, int epoch, String payload, long... earlierRequestIds) {
        ObjectNode row = createRow(aliasId, 9, payload)
                .put(WorklistSection.EPOCH_MEMBER, epoch)
                .put("original_request_id", Ids.formatRequestId(earlierRequestIds[0]));
        Arrays.stream(earlierRequestIds).forEach(row.putArray(WorklistSection.EARLIER_REQUESTS_MEMBER)::add);
        repetitions.add(row);
    }

    private static ObjectNode createRow(long effectId, long requestId, String payload) {
        return Json.createObject()
                .put("effect_id", Ids.formatEffectId(effectId))
                .put("request_id", Ids.formatRequestId(requestId))
                .put("service", "shop")
                .put("type", "payout")
                .put("payload", payload)
                .put("status", "irreversible");
    }

    private List<Long> listResolvedIds() throws Exception {
        List<Long> ids = new ArrayList<>();
        try (var memory = new ReportMemory(new MemoryBudget(1 << 20))) {
            var worklist = new Worklist(new EffectIdStorage(memory));
            EffectAliases.resolveRows(this::openPart, 1, worklist.getRepetitions(), memory)
                    .forEachRow(row -> ids.add(WorklistSection.getEffectId(row)));
        }
        return ids;
    }

    private Lists.RowSource openPart(String part, int epoch) {
        List<ObjectNode> rows = switch (part) {
            case WorklistSection.REPEATED_PART -> repetitions;
            case WorklistSection.RESUBMISSION_PART -> withheldEffects;
            default -> epoch == 1 ? effects : List.of();
        };
        return sink -> rows.stream().map(ObjectNode::deepCopy).forEach(sink);
    }
}
