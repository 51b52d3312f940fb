package dev.untaint.simulator.environment;

import dev.untaint.protocol.message.Message;
import dev.untaint.protocol.message.Routed;
import dev.untaint.protocol.message.ShardMessage;
import org.jspecify.annotations.Nullable;

/** A message with the node ids of its sender and receiver. {@code route} is the {@link Routed} that it was sent in. */
public record Envelope(
        int sender, int receiver, Message message, @Nullable Routed route) {
    public Envelope(int sender, int receiver, Message sent) {
        this(
                sender,
                receiver,
                sent instanceof Routed routed ? routed.body() : sent,
                sent instanceof Routed routed ? routed : null);
    }

    public Envelope withMessage(Message replacement) {
        return new Envelope(sender, receiver, replacement, route);
    }

    public Message toSentMessage() {
        return route == null
                ? message
                : new Routed(route.senderId(), route.receiverId(), route.writerEpoch(), (ShardMessage) message);
    }
}
