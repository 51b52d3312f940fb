package dev.untaint.analysis.replay.job;

/**
 * Messages between two engines. Each batch must arrive exactly once, and those of one sender in order.
 *
 * @param group the receiver in an output, and the sender in an input
 * @param content about 1 MiB at most, or one large message
 */
public record PeerBatch(int group, byte[] content) {}
