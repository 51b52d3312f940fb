package dev.untaint.shard.repair;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.Op;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.repair.Finding;
import dev.untaint.model.store.Table;
import dev.untaint.shard.effect.EffectItems;
import dev.untaint.shard.effect.KeyForecast;
import dev.untaint.shard.effect.PairingPlanner;
import dev.untaint.shard.outbox.Effects;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Computes how a staged feed changes the counts of compensated, held and changed effects, for the types with a
 * compensator. A background thread pairs each key whose items or pairings have changed. At a fence, when no attempt can
 * start any more, it checks again what depended on an effect that was pending and has become due. The shard reports a
 * chunk or a fence only once the findings are current. Owner thread only.
 */
final class FeedFindings {
    private static final int MAX_PAGE_KEYS = 4_096;

    /** A pairing has up to three payloads, and must fit in an append. The default limit of a payload is lower. */
    private static final int MAX_PAIRED_PAYLOAD_BYTES = 12 << 20;

    private final RepairFollower repair;
    private final SessionScope session;
    private final ShardContext context;
    private final StagedEmits staged;

    /** The keys whose pairing can have findings. */
    private final Map<String, KeyForecast> forecastsByKey = new HashMap<>();

    private final LinkedHashSet<String> outdatedKeys = new LinkedHashSet<>();
    private final Set<String> keysWithoutStatus = new LinkedHashSet<>();

    /** By type: the id and the due time of each member's effect that needs no pairing, and was pending. */
    private final Map<String, LongArrayList> pendingEffectsByType = new LinkedHashMap<>();

    /** By type: the ids of such effects that were due at a fence. */
    private final Map<String, LongArrayList> uncheckedIdsByType = new LinkedHashMap<>();

    /** The keys have the count 0. */
    private final Map<Finding, Long> counts = new HashMap<>();

    private String sizeError = "";
    private boolean hasNewFence;
    private boolean running;
    private boolean closed;

    FeedFindings(RepairFollower repair, StagedEmits staged) {
        this.repair = repair;
        session = repair.session;
        context = repair.context;
        this.staged = staged;
    }

    boolean isCurrent() {
        return !running && !hasNewFence && outdatedKeys.isEmpty() && uncheckedIdsByType.isEmpty();
    }

    List<Finding> listFindings() {
        return Finding.sumCounts(counts.entrySet().stream()
                .map(entry -> new Finding(entry.getKey().kind(), entry.getKey().subject(), entry.getValue())));
    }

    /** Returns why the repair must not commit, or an empty string. */
    String getError() {
        return keysWithoutStatus.isEmpty()
                ? sizeError
                : "this shard lacks the statuses that an earlier release's repair gave the effects of key "
                        + keysWithoutStatus.iterator().next() + ", so their requests cannot be restored";
    }

    /** Counts a member's effect that the repair resolves without a pairing. */
    void addUnpairedEffect(FeedItem.MemberEffect effect, Effects.State state) {
        if (!context.code.hasCompensator(effect.type())) {
            return;
        }
        if (state == Effects.State.NOT_ATTEMPTED) {
            addPendingEffect(
                    effect.type(), effect.effectId(), Ids.getTimeMillis(effect.effectId()) + effect.delayMillis());
        } else {
            addCompensation(effect.type());
        }
    }

    /** {@code item}, which has effects of {@code types}, is staged for the pairing. */
    void addPairedItem(FeedItem.EffectItem item, List<String> types, boolean mayHavePairings) {
        if (streamPayloads(item).anyMatch(payload -> payload.length > MAX_PAIRED_PAYLOAD_BYTES)) {
            sizeError = "an effect of key " + item.key() + " cannot be paired, since its payload exceeds "
                    + MAX_PAIRED_PAYLOAD_BYTES + " bytes";
        }
        if (mayHavePairings
                || types.stream().anyMatch(context.code::hasCompensator)
                || (item instanceof FeedItem.CallEmits call
                        && call.wasRemoved()
                        && !call.originals().isEmpty())) {
            forecastsByKey.putIfAbsent(item.key(), KeyForecast.EMPTY);
        }
        onKeyChanged(item.key());
    }

    private static Stream<byte[]> streamPayloads(FeedItem.EffectItem item) {
        return switch (item) {
            case FeedItem.MemberEffect effect -> Stream.of(effect.payload());
            case FeedItem.CallEmits call ->
                Stream.concat(
                        call.originals().stream().map(Op.Emit::payload),
                        call.emits().stream().map(FeedItem.CorrectedEmit::payload));
            case FeedItem.CallEmitsWithdrawal _ -> Stream.empty();
        };
    }

    /** The items or the stored pairings of {@code key} have changed. */
    void onKeyChanged(String key) {
        if (forecastsByKey.containsKey(key)) {
            outdatedKeys.add(key);
        }
    }

    void onFenceReached() {
        hasNewFence = running || !forecastsByKey.isEmpty() || !pendingEffectsByType.isEmpty();
    }

    private void selectDueEffects() {
        long nowMillis = context.getDueClockMillis();
        forecastsByKey.entrySet().stream()
                .filter(entry -> entry.getValue().validUntilMillis() <= nowMillis)
                .map(Map.Entry::getKey)
                .sorted()
                .forEach(outdatedKeys::add);
        Map<String, LongArrayList> pending = new LinkedHashMap<>(pendingEffectsByType);
        pendingEffectsByType.clear();
        pending.forEach((type, entries) -> {
            for (int index = 0; index < entries.size(); index += 2) {
                if (entries.getLong(index + 1) > nowMillis) {
                    addPendingEffect(type, entries.getLong(index), entries.getLong(index + 1));
                } else {
                    uncheckedIdsByType
                            .computeIfAbsent(type, _ -> new LongArrayList())
                            .add(entries.getLong(index));
                }
            }
        });
    }

    void close() {
        closed = true;
    }

    /** The earlier repairs must be finished, and no chunk may be partly staged. */
    void startUpdate() {
        if (running || closed) {
            return;
        }
        if (hasNewFence) {
            hasNewFence = false;
            selectDueEffects();
        }
        if (!uncheckedIdsByType.isEmpty()) {
            checkPendingEffects();
        } else if (!outdatedKeys.isEmpty()) {
            forecastKeys();
        }
    }

    private void checkPendingEffects() {
        Map<String, LongArrayList> idsByType = new LinkedHashMap<>(uncheckedIdsByType);
        uncheckedIdsByType.clear();
        runInBackground(
                _ -> idsByType.entrySet().stream()
                        .flatMap(entry -> entry.getValue().longStream().mapToObj(id -> checkEffect(entry.getKey(), id)))
                        .toList(),
                updates -> updates.forEach(Runnable::run));
    }

    /** Runs on a background thread. Returns the update for the owner thread. */
    private Runnable checkEffect(String type, long effectId) {
        // An execution deletes both entries, and may do so between the reads.
        return context.store.get(Table.ATTEMPT.createKey(effectId)) != null
                        || context.store.get(Table.EFFECT.createKey(effectId)) == null
                ? () -> addCompensation(type)
                : () -> addPendingEffect(type, effectId, 0);
    }

    private void forecastKeys() {
        List<String> keys = new ArrayList<>();
        List<EffectItems> items = new ArrayList<>();
        while (!outdatedKeys.isEmpty() && keys.size() < MAX_PAGE_KEYS) {
            keys.add(outdatedKeys.removeFirst());
            items.add(staged.peekItems(keys.getLast()));
        }
        runInBackground(
                planner -> {
                    List<KeyForecast> forecasts = new ArrayList<>();
                    for (int index = 0; index < keys.size(); index++) {
                        forecasts.add(planner.forecastKey(context.info.service(), keys.get(index), items.get(index)));
                    }
                    return forecasts;
                },
                forecasts -> {
                    for (int index = 0; index < keys.size(); index++) {
                        replaceForecast(keys.get(index), forecasts.get(index));
                    }
                });
    }

    private void replaceForecast(String key, KeyForecast forecast) {
        Stream.ofNullable(forecastsByKey.put(key, forecast))
                .flatMap(previous -> previous.findings().stream())
                .forEach(finding -> addCount(finding, -1));
        forecast.findings().forEach(finding -> addCount(finding, 1));
        if (forecast.lacksStatus()) {
            keysWithoutStatus.add(key);
        } else {
            keysWithoutStatus.remove(key);
        }
    }

    private <T> void runInBackground(Function<PairingPlanner, T> task, Consumer<T> onResult) {
        running = true;
        int epoch = repair.getEpoch() + 1;
        repair.pairings.awaitStore(() -> {
            if (closed) {
                return;
            }
            PairingPlanner planner = repair.pairings.createPlanner(epoch);
            session.submit(
                    () -> task.apply(planner),
                    result -> {
                        running = false;
                        onResult.accept(result);
                        repair.onChunksStaged();
                    },
                    error -> {
                        if (!closed) {
                            session.onStoreError(error);
                        }
                    });
        });
    }

    private void addPendingEffect(String type, long effectId, long dueMillis) {
        LongArrayList entries = pendingEffectsByType.computeIfAbsent(type, _ -> new LongArrayList());
        entries.add(effectId);
        entries.add(dueMillis);
    }

    private void addCompensation(String type) {
        Stream.ofNullable(PairingPlanner.createFinding(context.info.service(), type, EffectStatus.COMPENSATED, 1))
                .forEach(finding -> addCount(finding, 1));
    }

    private void addCount(Finding finding, int sign) {
        counts.merge(new Finding(finding.kind(), finding.subject(), 0), sign * finding.count(), Long::sum);
    }
}
