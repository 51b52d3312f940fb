package dev.untaint.model.store;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** A store on the heap, for tests and the simulator. Thread-safe. */
public final class InMemoryStore implements Store {
    private final NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
    private long appliedPosition;
    private byte @Nullable [] receipt;
    private @Nullable InMemoryStore setAsideCopy;

    /** Returns an independent copy, which can stand for an old disk. */
    public synchronized InMemoryStore copy() {
        InMemoryStore copy = new InMemoryStore();
        copy.entries.putAll(entries);
        copy.appliedPosition = appliedPosition;
        copy.receipt = receipt;
        return copy;
    }

    @Override
    public synchronized long getAppliedPosition() {
        return appliedPosition;
    }

    @Override
    public synchronized byte @Nullable [] get(byte[] key) {
        return entries.get(key);
    }

    @Override
    public void scan(byte[] prefix, BiPredicate<byte[], byte[]> visitor) {
        scanFrom(prefix, prefix, visitor);
    }

    @Override
    public synchronized void scanFrom(byte[] prefix, byte[] firstKey, BiPredicate<byte[], byte[]> visitor) {
        for (Map.Entry<byte[], byte[]> entry : entries.tailMap(firstKey, true).entrySet()) {
            if (!StoreLayout.hasPrefix(entry.getKey(), prefix) || !visitor.test(entry.getKey(), entry.getValue())) {
                return;
            }
        }
    }

    @Override
    public synchronized void write(List<Mutation> mutations, long appliedPosition) {
        for (Mutation mutation : mutations) {
            byte[] value = mutation.value();
            if (value == null) {
                entries.remove(mutation.key());
            } else {
                entries.put(mutation.key(), value);
            }
        }
        this.appliedPosition = appliedPosition;
    }

    @Override
    public synchronized void wipe() {
        entries.clear();
        appliedPosition = 0;
    }

    @Override
    public synchronized byte @Nullable [] readReceipt() {
        return receipt;
    }

    @Override
    public synchronized void saveReceipt(byte[] receipt, boolean shouldSync) {
        this.receipt = receipt;
    }

    @Override
    public synchronized void setAside() {
        setAsideCopy = copy();
        receipt = null;
        wipe();
    }

    /** Returns what the store held when it was last set aside, or null. */
    public synchronized @Nullable InMemoryStore findSetAsideCopy() {
        return setAsideCopy;
    }
}
