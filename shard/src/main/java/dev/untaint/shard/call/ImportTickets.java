package dev.untaint.shard.call;

import dev.untaint.model.record.ByteSlice;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Keeps a late request of an import from overwriting a later import, and so the writes that clients have made after
 * that. A log node takes a ticket before it checks that its call is still wanted, and the ticket is not valid for a key
 * that a later ticket has written. Tickets end with their session. Owner thread only.
 */
final class ImportTickets {
    /** Longer than a log node waits for the response to one request. */
    static final long IDLE_TIMEOUT_MILLIS = 30_000;

    private static final int MAX_TICKETS = 1_024;
    private static final int MAX_SUPERSEDED_KEYS = 1 << 20;

    private static final class Ticket {
        final LongSet supersededKeyHashes = new LongOpenHashSet(0);
        int remainingKeyCount;
        long lastUseMillis;
    }

    private final NavigableMap<Long, Ticket> tickets = new TreeMap<>();
    private int supersededKeyCount;

    /** {@code id} must exceed all earlier ones, and differ from those of other sessions. */
    void openTicket(long id, int keyCount, long nowMillis) {
        Ticket ticket = new Ticket();
        ticket.remainingKeyCount = keyCount;
        ticket.lastUseMillis = nowMillis;
        tickets.put(id, ticket);
        evictTickets(nowMillis);
    }

    /** Returns whether the ticket may write {@code key} now. No earlier ticket may do so afterwards. */
    boolean claimKey(long id, String key, long nowMillis) {
        evictTickets(nowMillis);
        Ticket ticket = tickets.get(id);
        long keyHash = ByteSlice.computeHash(0, key);
        if (ticket == null || isIdle(ticket, nowMillis) || ticket.supersededKeyHashes.contains(keyHash)) {
            return false;
        }
        ticket.lastUseMillis = nowMillis;
        for (Ticket earlier : tickets.headMap(id).values()) {
            supersededKeyCount += earlier.supersededKeyHashes.add(keyHash) ? 1 : 0;
        }
        return true;
    }

    /** Closes the ticket once all its keys have ended. */
    void endKeys(long id, int keyCount) {
        Ticket ticket = tickets.get(id);
        if (ticket != null) {
            ticket.remainingKeyCount -= keyCount;
            if (ticket.remainingKeyCount <= 0) {
                closeTicket(id);
            }
        }
    }

    private void evictTickets(long nowMillis) {
        while (!tickets.isEmpty()
                && (tickets.size() > MAX_TICKETS
                        || supersededKeyCount > MAX_SUPERSEDED_KEYS
                        || isIdle(tickets.firstEntry().getValue(), nowMillis))) {
            closeTicket(tickets.firstKey());
        }
    }

    private void closeTicket(long id) {
        Ticket ticket = tickets.remove(id);
        supersededKeyCount -= ticket == null ? 0 : ticket.supersededKeyHashes.size();
    }

    private static boolean isIdle(Ticket ticket, long nowMillis) {
        return nowMillis - ticket.lastUseMillis > IDLE_TIMEOUT_MILLIS;
    }
}
