package dev.untaint.model.record;

import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.codec.Evolvable;
import dev.untaint.model.id.Ids;
import org.jspecify.annotations.Nullable;

/**
 * A child request that a corrected history sends, and that is delivered only if an operator releases it.
 *
 * @param epoch the repair that holds it
 * @param key the key of the step that sends it
 * @param send has the child's id in the corrected history
 * @param sentId what {@code send} has returned to the handler
 * @param keyedRun that of the sender
 */
@Evolvable
public record HeldChild(
        int epoch,
        String key,
        RequestInfo sender,
        Op.Send send,
        long sentId,
        long dueMillis,
        @Nullable KeyedRun keyedRun) {
    public static final Codec<HeldChild> CODEC = Codecs.get(HeldChild.class);

    public long getId() {
        return send.childId();
    }

    /** Returns the child request, with its time. */
    public RequestInfo getChild() {
        return sender.createChild(getId()).withSendMillis(getSendMillis());
    }

    private long getSendMillis() {
        return dueMillis - send.delayMillis();
    }

    /** Returns the record that delivers the child under the live id {@code newId}, when it is due or at once. */
    public StreamRecord.SendAdded createRelease(long newId) {
        return new StreamRecord.SendAdded(
                epoch,
                key,
                new RequestInfo(
                        sender.id(),
                        sender.parentId(),
                        sender.principal(),
                        sender.traceId(),
                        Rerun.createRedelivery(epoch, sentId, getId(), newId, getSendMillis())),
                new Op.Send(
                        newId,
                        send.service(),
                        send.key(),
                        send.handler(),
                        send.input(),
                        Math.max(0, dueMillis - Ids.getTimeMillis(newId))),
                keyedRun);
    }
}
