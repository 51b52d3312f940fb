package dev.untaint.protocol.environment;

import java.util.random.RandomGenerator;

/** All that a state machine uses outside itself. The simulator replaces each part. */
public record Environment(Clock clock, Network network, Background background, RandomGenerator random) {}
