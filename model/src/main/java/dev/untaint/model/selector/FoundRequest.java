package dev.untaint.model.selector;

import dev.untaint.model.record.Ancestry;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.topology.ShardInfo;
import org.jspecify.annotations.Nullable;

/**
 * What one record says of a request.
 *
 * @param rootCall null unless the record starts the request, or sends it
 * @param ancestry present for a child with a {@code rootCall}, unless an earlier release has recorded it
 * @param cause present if the record starts a consequence
 */
public record FoundRequest(
        RequestInfo request,
        @Nullable RootCall rootCall,
        Ancestry ancestry,
        @Nullable Cause cause) {
    public FoundRequest(RequestInfo request, @Nullable RootCall rootCall, Ancestry ancestry) {
        this(request, rootCall, ancestry, null);
    }

    public FoundRequest(RequestInfo request, @Nullable RootCall rootCall) {
        this(request, rootCall, Ancestry.NONE);
    }

    public record RootCall(String service, String key, String handler, byte[] input) {
        public String getQualifiedHandler() {
            return service + "/" + handler;
        }
    }

    public static FoundRequest ofStep(ShardInfo shard, StreamRecord.Step step) {
        byte[] input = step.input();
        return new FoundRequest(
                step.request(),
                input == null ? null : new RootCall(shard.service(), step.key(), step.handler(), input),
                step.details().ancestry(),
                step.details().findConsequenceCause());
    }

    public static FoundRequest ofChild(RequestInfo sender, Op.Send send) {
        return ofChild(sender, Ancestry.NONE, send);
    }

    public static FoundRequest ofChild(RequestInfo sender, Ancestry senderAncestry, Op.Send send) {
        return new FoundRequest(
                sender.createChild(send.childId()),
                new RootCall(send.service(), send.key(), send.handler(), send.input()),
                senderAncestry.createChild(sender.id(), send));
    }

    public long getId() {
        return request.id();
    }
}
