package dev.untaint.benchmarks.generation;

/** The size of a generated stream. {@code stepCount} of its records are steps with operations. */
public record GeneratedStream(int shardId, long endPosition, long stepCount) {}
