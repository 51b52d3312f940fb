package dev.untaint.shard.host;

import dev.untaint.protocol.environment.Leases;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.shard.RequestBudget;
import java.util.ArrayDeque;

/**
 * The calls that reach an owner whose lease has run out during a stall of its own event loop. They wait briefly for the
 * renewal. If they were refused, their callers would send them again in one burst, which causes the next stall.
 */
final class StalledCalls {
    /** Time is counted in ticks, of which a stall has none. */
    private static final int RENEWAL_TICKS = 10;

    record Entry(int senderId, CallMessage message, int inputBytes) {}

    private final ArrayDeque<Entry> entries = new ArrayDeque<>();
    private final RequestBudget budget = new RequestBudget();
    private long tickMillis;
    private int remainingTickCount;

    StalledCalls(long nowMillis) {
        tickMillis = nowMillis;
    }

    void onTick(long nowMillis) {
        remainingTickCount = isStalled(nowMillis) ? RENEWAL_TICKS : Math.max(0, remainingTickCount - 1);
        tickMillis = nowMillis;
    }

    boolean followsStall(long nowMillis) {
        return remainingTickCount > 0 || isStalled(nowMillis);
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    /** Returns false if {@code message} is no call or forwarded request, or if too many wait. */
    boolean tryAdd(int senderId, CallMessage message) {
        byte[] input = switch (message) {
            case CallMessage.Invoke invoke -> invoke.input();
            case CallMessage.Forward forward -> forward.input();
            default -> null;
        };
        if (input == null || !budget.hasCapacity(input.length)) {
            return false;
        }
        budget.countRequest(1, input.length);
        return entries.add(new Entry(senderId, message, input.length));
    }

    Entry removeFirst() {
        Entry entry = entries.removeFirst();
        budget.countRequest(-1, entry.inputBytes);
        return entry;
    }

    private boolean isStalled(long nowMillis) {
        return nowMillis - tickMillis > Leases.HEARTBEAT_MILLIS;
    }
}
