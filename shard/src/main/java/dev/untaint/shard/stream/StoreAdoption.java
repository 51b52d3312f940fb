package dev.untaint.shard.stream;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.record.Value;
import dev.untaint.model.store.InMemoryStore;
import dev.untaint.model.store.KeyValues;
import dev.untaint.model.store.Mutation;
import dev.untaint.model.store.Store;
import dev.untaint.model.store.StoreLayout;
import dev.untaint.model.store.StoredField;
import dev.untaint.model.store.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/**
 * Appends the difference between a store that was ahead of its log and the one that is rebuilt from that log. Each
 * key's fields become a step of {@link #PRINCIPAL}, and the outboxes, markers and journals become base entries.
 *
 * <p>A prototype: it keeps the earlier store on the heap, blocks the event loop, and does not survive a crash.
 */
public final class StoreAdoption {
    public static final String PRINCIPAL = "untaint:adoption";

    /** How a step accounts for a field's change, whose real operations are lost. */
    public enum Mode {
        PUT,
        ADD,
        GET_AND_PUT
    }

    private static final String MODE_PROPERTY = "untaint.adoptionMode";
    private static final List<Table> EXCLUDED_TABLES = List.of(Table.QUEUE, Table.CLOCK, Table.REPAIR);

    private final InMemoryStore earlier = new InMemoryStore();

    /** Runs on a background thread. */
    StoreAdoption(Store store) {
        for (Table table : Table.values()) {
            store.scan(table.getPrefix(), (key, value) -> {
                earlier.write(List.of(new Mutation(key, value)), 0);
                return true;
            });
        }
    }

    /** A store of another epoch has compensations that the history lacks, or lacks some that it has. */
    public boolean hasEpochOf(RecoveredState state) {
        RecoveredState own = RecoveredState.read(earlier);
        return own.epoch() == state.epoch() && own.finishedEpoch() == state.finishedEpoch();
    }

    /** Returns the position of the last record. */
    public long appendDifference(SessionScope session, ShardContext context, int epoch, Mode mode) {
        Map<String, List<Op>> opsByKey = new LinkedHashMap<>();
        var entries = new StreamRecord.BaseEntries(new ArrayList<>(), new ArrayList<>());
        List<byte[]> deletedKeys = new ArrayList<>();
        for (byte[] entryKey : listEntryKeys(context.store)) {
            byte[] before = context.store.get(entryKey);
            byte[] after = earlier.get(entryKey);
            if (Arrays.equals(before, after)) {
                continue;
            }
            if (StoreLayout.hasPrefix(entryKey, Table.FIELD.getPrefix())) {
                List<KeyValues> keys = new ArrayList<>();
                KeyValues.addStoreEntry(keys, entryKey, after);
                opsByKey.computeIfAbsent(keys.getFirst().key(), _ -> new ArrayList<>())
                        .addAll(createOps(keys.getFirst().fields().getFirst(), StoredField.decode(before), mode));
            } else if (after == null) {
                deletedKeys.add(entryKey);
            } else {
                entries.keys().add(entryKey);
                entries.values().add(after);
            }
        }
        opsByKey.forEach((key, ops) -> {
            long nowMillis = context.getClusterMillis();
            var request = new RequestInfo(context.ids.createId(nowMillis, false), Ids.NONE, PRINCIPAL, TraceId.NONE);
            long timestamp = session.clock.createTimestamp(nowMillis);
            session.stream.append(new StreamRecord.Step(
                    request,
                    "",
                    key,
                    PRINCIPAL,
                    nowMillis,
                    epoch,
                    ops,
                    new byte[0],
                    0,
                    Outcome.OK,
                    timestamp,
                    StepDetails.NONE));
        });
        session.stream.append(entries);
        return session.stream.append(new StreamRecord.EntriesDeleted(deletedKeys, 0));
    }

    public static Mode readMode() {
        return Mode.valueOf(System.getProperty(MODE_PROPERTY, Mode.GET_AND_PUT.name()));
    }

    private TreeSet<byte[]> listEntryKeys(Store rebuilt) {
        TreeSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
        for (Table table : Table.values()) {
            for (Store store : EXCLUDED_TABLES.contains(table) ? List.<Store>of() : List.of(earlier, rebuilt)) {
                store.scan(table.getPrefix(), (key, _) -> {
                    keys.add(key);
                    return true;
                });
            }
        }
        return keys;
    }

    private static List<Op> createOps(KeyValues.Entry field, StoredField before, Mode mode) {
        Op put = new Op.Put(field.name(), before.value(), field.value());
        if (mode == Mode.ADD
                && before.value() instanceof Value.Int(long from)
                && field.value() instanceof Value.Int(long to)) {
            return List.of(new Op.Add(field.name(), before.value(), to - from));
        }
        return mode == Mode.GET_AND_PUT ? List.of(new Op.Get(field.name(), before.version()), put) : List.of(put);
    }
}
