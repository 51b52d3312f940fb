package dev.untaint.shard.stream;

import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.protocol.environment.Leases;
import dev.untaint.protocol.message.StreamMessage.Append;
import java.util.ArrayDeque;

/**
 * Gives records their positions, appends them to the stream, and keeps the lease.
 *
 * <p>A record is sent when something waits for it, or else at the next tick. Only a few appends are in flight, so
 * batches grow with the load. Admission bounds the backlog. In a crash, the records that are not yet acknowledged may
 * be lost, but only as a suffix.
 */
public final class StreamWriter {
    /** Further appends are spaced by {@link #APPEND_INTERVAL_MILLIS}, so they occur only where commits are slow. */
    private static final int UNSPACED_APPENDS_IN_FLIGHT = 2;

    private static final int MAX_APPENDS_IN_FLIGHT = 8;
    private static final long APPEND_INTERVAL_MILLIS = 6;
    private static final int MAX_BATCH_BYTES = 1 << 20;
    private static final long RESEND_MILLIS = 500;

    /** A lease lasts at least a heartbeat and this many commits. */
    private static final int COMMITS_PER_LEASE = 5;

    private record SentAppend(Append message, RecordBatch batch, long createdMillis) {}

    final ClockLag clockLag;

    private final SessionScope session;
    private final ShardContext context;
    private final ArrayDeque<RecordBatch> unsent = new ArrayDeque<>();
    private final ArrayDeque<SentAppend> inFlight = new ArrayDeque<>();
    private final ByteWriter scratch = new ByteWriter();

    private long writerEpoch;
    private long lastSequence;
    private long lastPosition;
    private long durablePosition;
    private long urgentPosition;
    private long backlogBytes;
    private long leaseEndMillis = Long.MIN_VALUE;
    private long requestedLeaseEndMillis = Long.MIN_VALUE;
    private long sampleMillis = Long.MIN_VALUE;
    private long latencyMillis;
    /** The lesser latency of two consecutive commits, so that one change of leader extends no lease. */
    private long sustainedLatencyMillis;

    private long heartbeatMillis = Long.MIN_VALUE;
    private long resendMillis;
    private long ackMillis = Long.MIN_VALUE;
    private boolean leaderChanged;
    /** Whether the presumed leader was lost since the last acknowledgement. */
    private boolean searchingLeader;

    private boolean flushScheduled;
    private boolean releasing;
    private boolean releaseSent;

    StreamWriter(SessionScope session, ShardContext context) {
        this.session = session;
        this.context = context;
        clockLag = new ClockLag(context);
    }

    public void open(long writerEpoch, long endPosition) {
        this.writerEpoch = writerEpoch;
        lastPosition = endPosition;
        durablePosition = endPosition;
        sendAppends();
    }

    /** Returns 0 until the stream is open. */
    public long getWriterEpoch() {
        return writerEpoch;
    }

    public long getLastPosition() {
        return lastPosition;
    }

    public long getDurablePosition() {
        return durablePosition;
    }

    public long getBacklogBytes() {
        return backlogBytes;
    }

    public boolean isDurable(long position) {
        return position <= durablePosition;
    }

    /** Returns when the group last acknowledged a further append. */
    public long getAckMillis() {
        return ackMillis;
    }

    public boolean hasLease(long nowMillis) {
        return nowMillis < leaseEndMillis && !releasing;
    }

    /** Returns the position of {@code record}. */
    public long append(StreamRecord record) {
        return append(record, MAX_BATCH_BYTES);
    }

    /** Like {@link #append}, but a crash keeps or loses {@code record} together with the one just appended. */
    public long appendAttached(StreamRecord record) {
        return append(record, Integer.MAX_VALUE);
    }

    private long append(StreamRecord record, int maxBatchBytes) {
        RecordBatch batch = unsent.peekLast();
        if (batch == null || batch.encoded.size() >= maxBatchBytes) {
            flush();
            batch = new RecordBatch(lastPosition + 1);
            unsent.add(batch);
        }
        scratch.clear();
        StreamRecord.CODEC.write(scratch, record);
        int sizeBefore = batch.encoded.size();
        batch.encoded.writeUnsigned(scratch.size());
        batch.encoded.writeRaw(scratch.getArray(), 0, scratch.size());
        batch.recordCount++;
        backlogBytes += batch.encoded.size() - sizeBefore;
        return ++lastPosition;
    }

    /** Runs {@code action} once {@code position} is durable, at once if it is, and sends the record without delay. */
    public void awaitDurable(long position, Runnable action) {
        requestDurable(position);
        runWhenDurable(position, action);
    }

    /** Sends the record at {@code position} without delay, unless that has been requested before. */
    public void requestDurable(long position) {
        if (position > urgentPosition) {
            flush();
        }
    }

    /** Like {@link #awaitDurable}, but causes no additional append. */
    public void runWhenDurable(long position, Runnable action) {
        if (isDurable(position)) {
            action.run();
        } else {
            findBatch(position).waiters.add(action);
        }
    }

    private RecordBatch findBatch(long position) {
        for (SentAppend sent : inFlight) {
            if (position <= sent.batch().getLastPosition()) {
                return sent.batch();
            }
        }
        for (RecordBatch batch : unsent) {
            if (position <= batch.getLastPosition()) {
                return batch;
            }
        }
        throw new IllegalArgumentException("position " + position + " is after lastPosition " + lastPosition);
    }

    /** Sends all records so far, together with those of the events that are already queued. */
    public void flush() {
        urgentPosition = lastPosition;
        if (!flushScheduled && hasUrgentBatch() && canSendAppend()) {
            flushScheduled = true;
            session.schedule(0, () -> {
                flushScheduled = false;
                sendAppends();
            });
        }
    }

    /** Gives up the lease, and ends the stream after the records so far. */
    public void release() {
        releasing = true;
        urgentPosition = lastPosition;
        sendAppends();
    }

    public boolean isReleased() {
        return releaseSent && inFlight.isEmpty();
    }

    public void onTick(long nowMillis) {
        if (!inFlight.isEmpty() && (leaderChanged || nowMillis >= resendMillis)) {
            if (!leaderChanged) {
                context.group.changeLeader(-1);
            }
            resendAppends();
        }
        leaderChanged = false;
        urgentPosition = lastPosition;
        sendAppends();
    }

    /** The presumed leader is none. Resending waits for the next tick, so that an election causes no message storm. */
    public void onLeaderLost(int suggestedReplica) {
        if (!leaderChanged || suggestedReplica >= 0) {
            context.group.changeLeader(suggestedReplica);
        }
        leaderChanged = true;
        searchingLeader = true;
    }

    public void resendAppends() {
        leaderChanged = false;
        resendMillis = context.getMonotonicMillis() + RESEND_MILLIS;
        for (SentAppend sent : inFlight) {
            context.count(Counter.APPEND_RETRANSMISSIONS);
            context.group.send(sent.message());
        }
    }

    public void onAck(long sequence) {
        while (!inFlight.isEmpty() && inFlight.getFirst().message().sequence() <= sequence) {
            SentAppend sent = inFlight.removeFirst();
            searchingLeader = false;
            RecordBatch batch = sent.batch();
            durablePosition = batch.getLastPosition();
            backlogBytes -= batch.encoded.size();
            leaseEndMillis = sent.createdMillis()
                    + Leases.DURATION_MILLIS
                    + sent.message().leaseExtensionMillis();
            sampleLatency(sent);
            clockLag.addRoundTrip(sent.createdMillis());
            ackMillis = context.getMonotonicMillis();
            resendMillis = context.getMonotonicMillis() + RESEND_MILLIS;
            context.ids.setLimitMillis(sent.message().idLimitMillis());
            session.storeWriter.addRecords(batch);
            batch.waiters.forEach(Runnable::run);
        }
        sendAppends();
    }

    /** Only the first append after the last sample counts, since later ones share its commit and wait less. */
    private void sampleLatency(SentAppend acknowledged) {
        if (acknowledged.createdMillis() > sampleMillis) {
            sampleMillis = context.getMonotonicMillis();
            long previousLatencyMillis = latencyMillis;
            latencyMillis = sampleMillis - acknowledged.createdMillis();
            sustainedLatencyMillis = Math.min(latencyMillis, previousLatencyMillis);
        }
    }

    /** A shard that gets no acknowledgements must not go on renewing a lease that it cannot use. */
    private boolean canSendAppend() {
        if (searchingLeader && !inFlight.isEmpty()) {
            return false; // A new append could first reach the leader much later, which counts the lease from then.
        }
        if (inFlight.size() < UNSPACED_APPENDS_IN_FLIGHT) {
            return true;
        }
        long now = context.getMonotonicMillis();
        return inFlight.size() < MAX_APPENDS_IN_FLIGHT
                && now - inFlight.getLast().createdMillis() >= APPEND_INTERVAL_MILLIS
                && now - inFlight.getFirst().createdMillis() < Leases.HEARTBEAT_MILLIS + latencyMillis;
    }

    private boolean hasUrgentBatch() {
        return !unsent.isEmpty() && unsent.getFirst().firstPosition <= urgentPosition;
    }

    private void sendAppends() {
        long now = context.getMonotonicMillis();
        while (writerEpoch != 0
                && !releaseSent
                && canSendAppend()
                && (hasUrgentBatch() || now >= heartbeatMillis || releasing)) {
            sendAppend(unsent.isEmpty() ? new RecordBatch(lastPosition + 1) : unsent.removeFirst(), now);
        }
    }

    private void sendAppend(RecordBatch batch, long nowMillis) {
        long durationMillis = Math.clamp(
                Leases.HEARTBEAT_MILLIS + COMMITS_PER_LEASE * sustainedLatencyMillis,
                Leases.DURATION_MILLIS,
                Leases.DURATION_MILLIS + Leases.MAX_EXTENSION_MILLIS);
        requestedLeaseEndMillis = Math.max(requestedLeaseEndMillis, nowMillis + durationMillis);
        int extensionMillis = (int) (requestedLeaseEndMillis - nowMillis - Leases.DURATION_MILLIS);
        releaseSent = releasing && unsent.isEmpty();
        Append message = new Append(
                writerEpoch,
                ++lastSequence,
                batch.firstPosition,
                batch.recordCount,
                batch.encoded.toByteArray(),
                releaseSent
                        ? context.ids.getLastMillis()
                        : context.ids.getRequestedLimitMillis(context.getClusterMillis() + extensionMillis),
                // The summary describes the present, so it must not precede records that are still unsent.
                unsent.isEmpty() ? session.createSummary() : null,
                releaseSent,
                extensionMillis,
                session.clock.getTimestamp());
        if (inFlight.isEmpty()) {
            resendMillis = nowMillis + RESEND_MILLIS;
        }
        inFlight.add(new SentAppend(message, batch, nowMillis));
        heartbeatMillis = nowMillis + Leases.HEARTBEAT_MILLIS;
        context.count(Counter.APPENDS);
        context.count(Counter.APPENDED_BYTES, batch.encoded.size());
        context.group.send(message);
    }
}
