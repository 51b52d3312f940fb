package dev.untaint.api;

/** A kind of effect on the outside world, such as an email or a payout. Its payload is recorded as JSON. */
public record EffectType<P>(String name, Class<P> payloadType) {}
