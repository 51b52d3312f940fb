package dev.untaint.simulator.environment;

import dev.untaint.core.message.Message;

/** A message with the node ids of its sender and receiver. */
public record Envelope(int sender, int receiver, Message message) {
    public Envelope withMessage(Message replacement) {
        return new Envelope(sender, receiver, replacement);
    }
}
