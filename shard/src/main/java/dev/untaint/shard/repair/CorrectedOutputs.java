package dev.untaint.shard.repair;

import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.shard.stream.ShardContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Gets from the group the outputs that replays have given to ended commands, for clients that repeat an idempotency
 * key. It has one batch in flight, and resends it until it has a response. Each waiting call has a deadline.
 */
public final class CorrectedOutputs {
    private static final int MAX_BATCH_ITEMS = 16;
    private static final long RESEND_MILLIS = 200;

    /** A call that waits for an output. */
    public interface Listener {
        boolean isWaiting();

        void onResult(StreamMessage.CorrectedOutput result);
    }

    private record Item(StreamMessage.OutputItem item, Listener listener) {}

    private final ShardContext context;
    private final ArrayDeque<Item> unsent = new ArrayDeque<>();
    private List<Item> sent = List.of();
    private long lookupId;
    private long resendMillis;

    CorrectedOutputs(ShardContext context) {
        this.context = context;
    }

    public void add(StreamMessage.OutputItem item, Listener listener) {
        unsent.add(new Item(item, listener));
        startBatch();
    }

    public void onResult(StreamMessage.OutputResult result) {
        if (result.lookupId() == lookupId) {
            List<Item> items = sent;
            sent = List.of();
            for (int index = 0; index < items.size(); index++) {
                if (items.get(index).listener.isWaiting()) {
                    items.get(index).listener.onResult(result.outputs().get(index));
                }
            }
            startBatch();
        }
    }

    void onTick(long nowMillis) {
        if (!sent.isEmpty() && nowMillis >= resendMillis) {
            unsent.removeIf(item -> !item.listener.isWaiting());
            sendBatch();
        }
    }

    private void startBatch() {
        if (sent.isEmpty() && !unsent.isEmpty()) {
            sent = new ArrayList<>();
            while (!unsent.isEmpty() && sent.size() < MAX_BATCH_ITEMS) {
                sent.add(unsent.removeFirst());
            }
            lookupId = context.createMessageId();
            sendBatch();
        }
    }

    private void sendBatch() {
        resendMillis = context.getMonotonicMillis() + RESEND_MILLIS;
        context.group.send(new StreamMessage.OutputLookup(
                lookupId, sent.stream().map(Item::item).toList()));
    }
}
