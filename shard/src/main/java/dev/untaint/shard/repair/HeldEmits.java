package dev.untaint.shard.repair;

import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.repair.Finding;
import dev.untaint.model.store.Table;
import dev.untaint.shard.effect.PairingPlanner;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Counts the stored emits that are held or changed, of the effect types with a compensator. While there are any, a
 * compensation of their type needs a confirmation. Owner thread only.
 */
public final class HeldEmits {
    private record EntryId(String key, EffectPairing.EmitId emitId) {}

    private final SessionScope session;
    private final ShardContext context;
    private final Map<EntryId, Finding> entries = new HashMap<>();
    private @Nullable List<Finding> findings;

    HeldEmits(SessionScope session, ShardContext context) {
        this.session = session;
        this.context = context;
    }

    public void restore(Runnable onDone) {
        session.storeWriter.submit(this::scanStore, session.guard(stored -> {
            entries.putAll(stored);
            onLayoutChanged();
            onDone.run();
        }));
    }

    /** Forgets the emits of the keys that have moved to another shard. */
    public void onLayoutChanged() {
        entries.keySet().removeIf(id -> !context.ownsKey(id.key));
        findings = null;
    }

    List<Finding> listFindings() {
        if (findings == null) {
            findings = Finding.sumCounts(entries.values().stream());
        }
        return findings;
    }

    void onRecorded(EffectPairing pairing) {
        if (context.code.hasCompensator(pairing.type())) {
            updateEntry(entries, pairing);
            findings = null;
        }
    }

    /** Runs on a background thread. */
    private Map<EntryId, Finding> scanStore() {
        Map<EntryId, Finding> stored = new HashMap<>();
        context.store.scan(Table.PAIRED_EMIT.getPrefix(), (_, value) -> {
            updateEntry(stored, EffectPairing.CODEC.decode(value));
            return true;
        });
        return stored;
    }

    private void updateEntry(Map<EntryId, Finding> target, EffectPairing pairing) {
        EffectPairing.Emit emit = pairing.emit();
        if (emit != null && context.code.hasCompensator(pairing.type())) {
            target.compute(
                    new EntryId(pairing.key(), emit.getId()),
                    (_, _) ->
                            PairingPlanner.createFinding(context.info.service(), pairing.type(), pairing.status(), 1));
        }
    }
}
