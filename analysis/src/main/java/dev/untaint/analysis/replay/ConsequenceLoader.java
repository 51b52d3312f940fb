package dev.untaint.analysis.replay;

import dev.untaint.analysis.history.Consequences;
import dev.untaint.analysis.replay.message.EngineMessage;
import dev.untaint.analysis.replay.read.LoadedRecord;
import dev.untaint.analysis.replay.read.RecordReader;
import dev.untaint.analysis.replay.read.ReplayContext;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.Arrays;
import java.util.List;

/** Has the consequences of a request's effects evaluated when its status or its emits change. Not thread-safe. */
final class ConsequenceLoader {
    private static final int MAX_EMITTERS_PER_ROUND = 8_192;

    private final ReplayContext context;
    private final RecordReader records;
    private final Consequences consequences;
    private final LongLinkedOpenHashSet emitterIds = new LongLinkedOpenHashSet();

    ConsequenceLoader(ReplayContext context) {
        this.context = context;
        records = new RecordReader(context);
        consequences = new Consequences(context.history.createReader());
    }

    void addEmitter(long requestId) {
        emitterIds.add(requestId);
    }

    boolean hasLookups() {
        return !emitterIds.isEmpty();
    }

    /** Adds the messages for the next emitters' consequences in this group to {@code outbox}. */
    void runLookups(List<EngineMessage> outbox) {
        long[] ids = new long[Math.min(emitterIds.size(), MAX_EMITTERS_PER_ROUND)];
        Arrays.setAll(ids, _ -> emitterIds.removeFirstLong());
        consequences.visitAll(ids, context.endOffset, (offset, _, _) -> {
            LoadedRecord first = records.getRecord(offset);
            outbox.add(new EngineMessage.Load(first.getCallAddress(), first.order.epoch()));
        });
        records.clearLargeRecords();
    }
}
