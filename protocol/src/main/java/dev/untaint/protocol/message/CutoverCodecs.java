package dev.untaint.protocol.message;

import dev.untaint.model.codec.Codecs;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.store.PairingLayout;

/** The messages and records that a shard and its log group first use while commands are held. */
public final class CutoverCodecs {
    private CutoverCodecs() {}

    /** See {@link Codecs#generateCodecs}. */
    public static void generateCodecs() {
        Codecs.generateCodecs(
                StreamMessage.Feed.class,
                StreamMessage.FeedChunk.class,
                FeedItem.Compensation.class,
                Value.Absent.class,
                StreamMessage.Commit.class,
                StreamMessage.RecentMembers.class,
                StreamMessage.Lookup.class,
                StreamMessage.LookupResult.class,
                StreamRecord.Activation.class,
                StreamRecord.EffectsPaired.class,
                PairingLayout.StatusMarker.class,
                StreamRecord.RepairFinished.class);
    }
}
