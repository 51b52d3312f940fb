package dev.untaint.server.admin.report;

import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.message.InspectionMessage;
import dev.untaint.core.message.InspectionMessage.HeldEffect;
import dev.untaint.core.record.EffectStatus;
import dev.untaint.core.report.block.ReportRow;
import dev.untaint.core.report.worklist.WorklistView;
import dev.untaint.server.admin.cache.WorklistSection;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Lists;
import dev.untaint.server.admin.routing.AdminServices;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/** Has the shards release held effects. A shard releases an effect once, so a call that fails can be repeated. */
record EffectReleases(AdminServices services, WorklistSection section, WorklistView view) {
    static final String HELD = ReportRow.Effect.formatStatus(EffectStatus.HELD);

    private static final Duration SHARD_TIMEOUT = Duration.ofSeconds(5);
    private static final int PAGE_ROWS = 1_000;

    /** Returns how many of the held rows that pass {@code filter} are released, now or by an earlier call. */
    long releaseEffects(Predicate<JsonNode> filter) throws IOException {
        long releasedCount = 0;
        String cursor = null;
        do {
            // Whoever has signed an effect off may have executed it in another way.
            Lists.Page page = section.readPage(
                    view,
                    cursor,
                    PAGE_ROWS,
                    row -> Json.getText(row, "status").equals(HELD) && !row.hasNonNull("sign_off") && filter.test(row));
            Map<ShardInfo, List<HeldEffect>> effectsByShard = new LinkedHashMap<>();
            for (JsonNode row : page.items()) {
                String key = Json.getText(row, "key");
                ShardInfo owner = services.getTopology().findOwner(Json.getText(row, "service"), key);
                effectsByShard
                        .computeIfAbsent(Objects.requireNonNull(owner), _ -> new ArrayList<>())
                        .add(new HeldEffect(key, WorklistSection.getEffectId(row)));
            }
            releasedCount += effectsByShard.entrySet().stream()
                    .mapToLong(entry -> releaseOnShard(entry.getKey(), entry.getValue()))
                    .sum();
            cursor = page.nextCursor();
        } while (cursor != null);
        return releasedCount;
    }

    private int releaseOnShard(ShardInfo shard, List<HeldEffect> effects) {
        return services.replicas()
                .getInspections()
                .askShard(
                        shard.id(),
                        id -> new InspectionMessage.ReleaseEffects(id, effects),
                        InspectionMessage.EffectsReleased.class,
                        SHARD_TIMEOUT)
                .join()
                .orElseThrow(() -> ApiException.createUnavailable(
                        shard.getName() + " does not respond; some effects may be released, so repeat the call"))
                .effectIds()
                .length;
    }
}
