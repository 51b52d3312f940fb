package dev.untaint.model.store;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.KeyedRun;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** What a store has in {@link Table#KEYED_EFFECT} about the runs of one request, as one of those runs sees it. */
public final class RunEffects {
    /** An effect of another run. {@code attempted} is false once a repair has cancelled or compensated it. */
    public record Entry(long id, long runId, KeyedEffect effect, boolean attempted) {}

    private final List<Entry> entries = new ArrayList<>();
    private final Map<Long, Boolean> consumedById = new HashMap<>();
    private final Set<Long> replacedIds = new HashSet<>();
    private final Map<Long, Set<Long>> consumerIdsByEffect = new HashMap<>();

    private RunEffects(Store store, KeyedRun run, byte[] prefix, Predicate<String> keyFilter) {
        List<Map.Entry<byte[], KeyedEffect>> rows = new ArrayList<>();
        store.scan(prefix, (entryKey, value) -> rows.add(Map.entry(entryKey, KeyedEffect.decode(value))));
        rows.removeIf(row -> !keyFilter.test(row.getValue().key()));
        for (Map.Entry<byte[], KeyedEffect> row : rows) {
            KeyedEffect effect = row.getValue();
            long id = JournalLayout.parseEffectId(row.getKey());
            long runId = JournalLayout.parseRunId(row.getKey());
            if (effect.isPairing()) {
                if (runId != run.requestId() && effect.getConsumerRunId() == run.requestId()) {
                    consumerIdsByEffect
                            .computeIfAbsent(id, _ -> new HashSet<>())
                            .add(runId);
                }
                // The entry of a resubmitted descendant has that request's id in place of the run's.
                if (runId == run.requestId() || effect.getConsumerRunId() == run.requestId()) {
                    consumedById.merge(id, effect.getConsumerRunId() != Ids.NONE, Boolean::logicalOr);
                } else {
                    replacedIds.add(id);
                }
            } else if (runId != run.requestId()) {
                entries.add(new Entry(id, runId, effect, store.get(Table.UNREVERSED_EFFECT.createKey(id)) != null));
            }
        }
    }

    public static RunEffects readKey(Store store, KeyedRun run, String key) {
        return new RunEffects(store, run, JournalLayout.createEffectPrefix(run, key), key::equals);
    }

    /** Returns, for each type with an attempted effect that {@code run} has not consumed, the last run that has one. */
    public static Map<String, Long> findUnpairedRunIds(Store store, KeyedRun run, Predicate<String> keyFilter) {
        var effects = new RunEffects(store, run, Table.KEYED_EFFECT.createKey(run.firstRequestId()), keyFilter);
        Map<String, Long> runIdsByType = new TreeMap<>();
        for (Entry entry : effects.entries) {
            if (effects.isUnrepeated(entry)) {
                runIdsByType.merge(entry.effect.type(), entry.runId, Math::max);
            }
        }
        return runIdsByType;
    }

    /** For one key, they are in the order of their ids. */
    public List<Entry> getEntries() {
        return entries;
    }

    /** Returns the effects that the run has paired, and whether it has consumed them. */
    public Map<Long, Boolean> getConsumedById() {
        return consumedById;
    }

    /** Returns the resubmitted requests of the run that have consumed the effect, including undone ones. */
    public Set<Long> getResubmittedConsumerIds(long effectId) {
        return consumerIdsByEffect.getOrDefault(effectId, Set.of());
    }

    /** Returns whether the effect is attempted, and the run has not consumed it. */
    public boolean isUnrepeated(Entry entry) {
        return entry.attempted && !consumedById.getOrDefault(entry.id, false);
    }

    /** Returns whether another run has paired an emit with the effect. */
    public boolean isReplaced(long effectId) {
        return replacedIds.contains(effectId);
    }
}
