package dev.untaint.simulator.environment;

import dev.untaint.core.host.ShardStores;
import dev.untaint.core.store.InMemoryStore;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The stores of one service machine. */
public final class SimulatedDisk implements ShardStores {
    private final EventQueue events;
    private final Map<Integer, SimulatedStore> stores = new TreeMap<>();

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

    public void recover(SimulatedStore.Recovery recovery) {
        stores.values().forEach(store -> store.recover(recovery));
    }

    @Override
    public List<Integer> listShardIds() {
        return List.copyOf(stores.keySet());
    }

    @Override
    public Stores openStores(int shardId) {
        return new Stores(getStore(shardId), new InMemoryStore());
    }

    @Override
    public void deleteStores(int shardId) {
        stores.remove(shardId);
    }
}
