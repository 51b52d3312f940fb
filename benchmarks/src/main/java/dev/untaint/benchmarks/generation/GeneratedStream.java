package dev.untaint.benchmarks.generation;

/** The size of a generated stream. {@code stepCount} of its records are steps. */
public record GeneratedStream(int shardId, long endPosition, long stepCount) {}
