package dev.untaint.simulator.environment;

/**
 * The probabilities of the faults of one message.
 *
 * @param delayProbability a delayed message takes up to several seconds, and later ones overtake it
 */
public record NetworkConditions(double lossProbability, double duplicateProbability, double delayProbability) {
    public static final NetworkConditions RELIABLE = new NetworkConditions(0, 0, 0);
}
