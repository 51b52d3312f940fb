package dev.untaint.model.record;

import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.id.Ids;

/** Identifies a child request to an administrator. */
public record ChildSummary(
        long id, long parentId, String principal, String service, String key, String handler, long dueMillis) {
    public static final Codec<ChildSummary> CODEC = Codecs.get(ChildSummary.class);

    public static ChildSummary create(RequestInfo child, Op.Send send) {
        return new ChildSummary(
                child.id(),
                child.parentId(),
                child.principal(),
                send.service(),
                send.key(),
                send.handler(),
                Ids.getTimeMillis(child.id()) + send.delayMillis());
    }
}
