package dev.untaint.server.admin.report;

import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.coordinator.MetadataCommand;
import dev.untaint.core.coordinator.SignOff;
import dev.untaint.core.message.InspectionMessage.EffectsReleased;
import dev.untaint.core.message.InspectionMessage.HeldEffect;
import dev.untaint.core.message.InspectionMessage.ReleaseEffects;
import dev.untaint.core.record.EffectStatus;
import dev.untaint.core.record.Ids;
import dev.untaint.core.report.block.ReportRow;
import dev.untaint.core.report.worklist.WorklistView;
import dev.untaint.server.admin.cache.WorklistSection;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Parameters;
import dev.untaint.server.admin.routing.AccessControl;
import dev.untaint.server.admin.routing.AdminServices;
import io.javalin.http.Context;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;

/**
 * Has the shards release held effects, and signs those off. The audit entry is first and the sign-off last, and a shard
 * releases an effect once, so a call that fails can be repeated.
 */
record EffectReleases(AdminServices services, WorklistSection section, WorklistView view) {
    private static final String NOTE_PREFIX = "released: ";
    private static final Duration SHARD_TIMEOUT = Duration.ofSeconds(5);

    /** {@code notHeld} are the effects that a later repair has cancelled or paired. */
    record Response(List<String> released, List<String> notHeld) {}

    /** {@code effectIds} must be on the worklist. */
    Response releaseEffects(Context context, long[] effectIds, String note) {
        Arrays.stream(effectIds).forEach(this::requireReleasable);
        long repairId = Parameters.getRepairId(context);
        Map<ShardInfo, List<HeldEffect>> effectsByShard = groupByShard(effectIds);
        services.local()
                .submit(
                        context,
                        "worklist.release",
                        "repair " + repairId,
                        note + ": " + String.join(", ", formatIds(effectIds, _ -> true)),
                        new MetadataCommand.Barrier());

        LongSet releasedIds = new LongOpenHashSet();
        effectsByShard.forEach((shard, effects) ->
                Arrays.stream(releaseOnShard(shard, effects)).forEach(releasedIds::add));
        long[] unsignedIds = Arrays.stream(effectIds)
                .filter(id -> releasedIds.contains(id) && listSignOffs(id).isEmpty())
                .toArray();
        if (unsignedIds.length > 0) {
            var signOff = new SignOff(
                    repairId,
                    AccessControl.getIdentity(context).name(),
                    services.local().getClusterTimeMillis(),
                    NOTE_PREFIX + note,
                    unsignedIds,
                    List.of());
            services.local()
                    .submit(
                            context,
                            "worklist.sign_off",
                            "repair " + repairId,
                            signOff.note(),
                            new MetadataCommand.AddSignOff(signOff));
        }
        return new Response(
                formatIds(effectIds, releasedIds::contains), formatIds(effectIds, id -> !releasedIds.contains(id)));
    }

    /** Whoever signed an effect off may have carried it out in another way. */
    private void requireReleasable(long effectId) {
        String status = getCategory(effectId).status();
        List<SignOff> signOffs = listSignOffs(effectId);
        if (!status.equals(ReportRow.Effect.formatStatus(EffectStatus.HELD))) {
            throw ApiException.createInvalid("effect " + Ids.formatEffectId(effectId) + " is " + status
                    + "; only a held effect can be released");
        } else if (!signOffs.isEmpty() && !signOffs.getFirst().note().startsWith(NOTE_PREFIX)) {
            throw ApiException.createConflict("nothing is released: "
                    + signOffs.getFirst().actor() + " has signed off effect " + Ids.formatEffectId(effectId));
        }
    }

    private SignOff.Category getCategory(long effectId) {
        return Objects.requireNonNull(section.worklist().findCategory(effectId));
    }

    private List<SignOff> listSignOffs(long effectId) {
        return view.listSignOffs(effectId, getCategory(effectId));
    }

    private Map<ShardInfo, List<HeldEffect>> groupByShard(long[] effectIds) {
        Map<ShardInfo, List<HeldEffect>> effectsByShard = new LinkedHashMap<>();
        for (long effectId : effectIds) {
            String key = section.heldKeysById().get(effectId);
            ShardInfo owner =
                    services.getTopology().findOwner(getCategory(effectId).service(), key);
            effectsByShard
                    .computeIfAbsent(Objects.requireNonNull(owner), _ -> new ArrayList<>())
                    .add(new HeldEffect(key, effectId));
        }
        return effectsByShard;
    }

    private long[] releaseOnShard(ShardInfo shard, List<HeldEffect> effects) {
        return services.replicas()
                .getInspections()
                .askShard(shard.id(), id -> new ReleaseEffects(id, effects), EffectsReleased.class, SHARD_TIMEOUT)
                .join()
                .orElseThrow(() -> ApiException.createUnavailable(
                        shard.getName() + " does not respond; some effects may be released, so repeat the call"))
                .effectIds();
    }

    private static List<String> formatIds(long[] effectIds, LongPredicate condition) {
        return Arrays.stream(effectIds)
                .filter(condition)
                .mapToObj(Ids::formatEffectId)
                .toList();
    }
}
