package dev.untaint.simulator.environment;

import dev.untaint.model.store.InMemoryStore;
import dev.untaint.shard.host.ShardStores;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The stores of one service machine. */
public final class SimulatedDisk implements ShardStores {
    private final EventQueue events;
    private final Map<Integer, SimulatedStore> stores = new TreeMap<>();
    private boolean isReadOnly;
    private boolean isHung;

    public SimulatedDisk(EventQueue events) {
        this.events = events;
    }

    /** Creates the store if it is absent. */
    public SimulatedStore getStore(int shardId) {
        return stores.computeIfAbsent(shardId, _ -> new SimulatedStore(events));
    }

    /** Returns the store of the home shard or of another one. */
    public SimulatedStore drawStore() {
        return stores.isEmpty() ? new SimulatedStore(events) : events.drawElement(List.copyOf(stores.values()));
    }

    /** Makes the opening of any further store fail. */
    public void setReadOnly(boolean isReadOnly) {
        this.isReadOnly = isReadOnly;
    }

    /** Makes the opening of any further store hang without an error: its background task never ends. */
    public void hangOpens() {
        isHung = true;
    }

    public void recover(SimulatedStore.Recovery recovery) {
        stores.values().forEach(store -> store.recover(recovery));
    }

    @Override
    public List<Integer> listShardIds() {
        return List.copyOf(stores.keySet());
    }

    @Override
    public Stores openStores(int shardId) {
        if (isHung) {
            throw new SimulatedProcess.HungTaskException();
        }
        if (isReadOnly) {
            throw new UncheckedIOException(new IOException("the simulated disk is read-only"));
        }
        return new Stores(getStore(shardId), new InMemoryStore());
    }

    @Override
    public void deleteStores(int shardId) {
        stores.remove(shardId);
    }
}
