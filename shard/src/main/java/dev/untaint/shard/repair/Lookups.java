package dev.untaint.shard.repair;

import dev.untaint.model.record.RequestInfo;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.protocol.message.StreamMessage.RecentMembers;
import dev.untaint.shard.outbox.OutboxHost;
import dev.untaint.shard.outbox.OutboxHost.Verdict;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Determines whether commands of an older epoch were undone. The group's {@link RecentMembers} cover most commands that
 * were in progress at the activation. For the others it asks the group, in batches, and resends until it has an answer.
 */
public final class Lookups {
    private static final int MAX_BATCH_ITEMS = 1_024;
    private static final int MAX_BATCHES_IN_FLIGHT = 4;
    private static final long RESEND_MILLIS = 200;

    private record Item(StreamMessage.LookupItem item, OutboxHost.VerdictListener listener) {}

    private record Batch(StreamMessage.Lookup message, List<Item> items) {}

    public final CorrectedOutputs outputs;
    private final RepairFollower repair;
    private final SessionScope session;
    private final ShardContext context;
    private final ArrayDeque<Item> unsent = new ArrayDeque<>();
    private final Map<Long, Batch> inFlight = new LinkedHashMap<>();
    private RecentMembers recent = new RecentMembers(0, Long.MAX_VALUE, new long[0]);
    private long resendMillis;
    private int expiredEpoch;
    private int replayEpoch;

    Lookups(RepairFollower repair) {
        this.repair = repair;
        session = repair.session;
        context = repair.context;
        outputs = new CorrectedOutputs(context);
    }

    /** Returns the {@link StreamMessage.LookupResult#expiredEpoch} of the last result. */
    public int getExpiredEpoch() {
        return expiredEpoch;
    }

    /** Returns the epoch of the last replay that a lookup has crossed, or 0. */
    public int getReplayEpoch() {
        return replayEpoch;
    }

    public void onRecentMembers(RecentMembers members) {
        if (members.epoch() > recent.epoch()) {
            recent = members;
            replayEpoch = members.isReplay() ? Math.max(replayEpoch, members.epoch()) : replayEpoch;
        }
    }

    /** Calls {@code listener} after the current task at the earliest. {@code epoch} is that of the command. */
    public void add(RequestInfo request, int epoch, OutboxHost.LookupListener listener) {
        add(
                new StreamMessage.LookupItem(request, epoch),
                (verdict, resultEpoch) -> listener.onResult(verdict != Verdict.SURVIVING, resultEpoch));
    }

    /** Also tells a member from a dropped child. */
    public void add(StreamMessage.LookupItem item, OutboxHost.VerdictListener listener) {
        int shardEpoch = repair.getEpoch();
        if (recent.epoch() == shardEpoch
                && item.epoch() == shardEpoch - 1
                && item.request().getTimeMillis() >= recent.fromMillis()) {
            boolean undone =
                    Arrays.binarySearch(recent.memberIds(), item.request().id()) >= 0;
            session.execute(() -> listener.onResult(undone ? Verdict.UNDONE : Verdict.SURVIVING, shardEpoch));
            return;
        }
        addExact(item, listener);
    }

    /** Always asks the group. That also works for an id without a time, such as a held child's. */
    public void addExact(StreamMessage.LookupItem item, OutboxHost.VerdictListener listener) {
        unsent.add(new Item(item, listener));
        if (unsent.size() == 1) {
            session.schedule(0, this::sendBatches);
        }
    }

    public void onResult(StreamMessage.LookupResult result) {
        Batch batch = inFlight.remove(result.lookupId());
        if (batch != null) {
            expiredEpoch = result.expiredEpoch();
            replayEpoch = Math.max(replayEpoch, result.replayEpoch());
            LongOpenHashSet undoneIds = new LongOpenHashSet(result.undoneRequestIds());
            LongOpenHashSet droppedIds = new LongOpenHashSet(result.droppedChildIds());
            for (Item item : batch.items()) {
                long id = item.item().request().id();
                Verdict verdict = droppedIds.contains(id)
                        ? Verdict.DROPPED
                        : undoneIds.contains(id) ? Verdict.UNDONE : Verdict.SURVIVING;
                item.listener().onResult(verdict, batch.message().epoch());
            }
            sendBatches();
        }
    }

    public void onTick(long nowMillis) {
        outputs.onTick(nowMillis);
        if (nowMillis >= resendMillis) {
            resendMillis = nowMillis + RESEND_MILLIS;
            inFlight.values().forEach(batch -> context.group.send(batch.message()));
        }
    }

    private void sendBatches() {
        while (!unsent.isEmpty() && inFlight.size() < MAX_BATCHES_IN_FLIGHT) {
            List<Item> items = new ArrayList<>();
            while (!unsent.isEmpty() && items.size() < MAX_BATCH_ITEMS) {
                items.add(unsent.removeFirst());
            }
            StreamMessage.Lookup message = new StreamMessage.Lookup(
                    context.createMessageId(),
                    repair.getEpoch(),
                    items.stream().map(Item::item).toList());
            if (inFlight.isEmpty()) {
                resendMillis = context.getMonotonicMillis() + RESEND_MILLIS;
            }
            inFlight.put(message.lookupId(), new Batch(message, items));
            context.group.send(message);
        }
    }
}
