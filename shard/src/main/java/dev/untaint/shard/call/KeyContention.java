package dev.untaint.shard.call;

import dev.untaint.shard.key.KeyState;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The reservations of keys, and the calls that wait for their locks. Most keys have neither. Owner thread only. */
final class KeyContention {
    private final Map<String, KeyReservation> reservations = new HashMap<>();
    private final Map<String, ArrayDeque<Call>> waitersByKey = new HashMap<>();

    @Nullable KeyReservation findReservation(KeyState key) {
        return key.pinCount == 0 ? null : reservations.get(key.key);
    }

    void addReservation(KeyState key, KeyReservation reservation) {
        reservations.put(key.key, reservation);
        key.pinCount++;
    }

    void removeReservation(KeyState key) {
        reservations.remove(key.key);
        key.pinCount--;
    }

    void addFirstWaiter(KeyState key, Call call) {
        getWaiters(key).addFirst(call);
    }

    void addLastWaiter(KeyState key, Call call) {
        getWaiters(key).addLast(call);
    }

    @Nullable Call pollWaiter(KeyState key) {
        ArrayDeque<Call> waiters = key.pinCount == 0 ? null : waitersByKey.get(key.key);
        if (waiters == null) {
            return null;
        }
        if (waiters.size() == 1) {
            waitersByKey.remove(key.key);
            key.pinCount--;
        }
        return waiters.removeFirst();
    }

    private ArrayDeque<Call> getWaiters(KeyState key) {
        return waitersByKey.computeIfAbsent(key.key, _ -> {
            key.pinCount++;
            return new ArrayDeque<>(1);
        });
    }
}
