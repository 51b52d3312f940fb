package dev.untaint.core.store;

import dev.untaint.core.codec.Codec;
import dev.untaint.core.codec.Codecs;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.RequestInfo;

/** A child request in the outbox. {@code epoch} is that of the step that sent it. */
public record StoredSend(RequestInfo sender, int epoch, Op.Send send) {
    public static final Codec<StoredSend> CODEC = Codecs.get(StoredSend.class);

    public RequestInfo getChild() {
        return sender.createChild(send.childId());
    }
}
