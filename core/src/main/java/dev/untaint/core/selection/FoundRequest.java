package dev.untaint.core.selection;

import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.StreamRecord;
import org.jspecify.annotations.Nullable;

/**
 * What one record says of a request.
 *
 * @param rootCall null unless the record starts the request, or sends it
 */
public record FoundRequest(RequestInfo request, @Nullable RootCall rootCall) {
    public record RootCall(String service, String key, String handler, byte[] input) {
        public String getQualifiedHandler() {
            return service + "/" + handler;
        }
    }

    public static FoundRequest ofStep(ShardInfo shard, StreamRecord.Step step) {
        byte[] input = step.input();
        return new FoundRequest(
                step.request(),
                input == null ? null : new RootCall(shard.service(), step.key(), step.handler(), input));
    }

    public static FoundRequest ofChild(RequestInfo sender, Op.Send send) {
        return new FoundRequest(
                sender.createChild(send.childId()),
                new RootCall(send.service(), send.key(), send.handler(), send.input()));
    }

    public long getId() {
        return request.id();
    }
}
