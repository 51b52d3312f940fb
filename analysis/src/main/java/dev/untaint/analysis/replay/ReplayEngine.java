package dev.untaint.analysis.replay;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.replay.job.CommandSample;
import dev.untaint.analysis.replay.job.ReplayInput;
import dev.untaint.analysis.replay.job.ReplayJob;
import dev.untaint.analysis.replay.job.ReplayOutput;
import dev.untaint.analysis.replay.read.EngineMemory;
import dev.untaint.analysis.replay.read.ReplayContext;
import dev.untaint.analysis.replay.read.ReplayRefusedException;
import dev.untaint.analysis.trace.closure.Workers;
import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.model.spill.SpillException;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.environment.Background;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Computes one log group's part of a corrected history, in bounded calls. One background task at a time calls it.
 * Nothing is durable: the successor of a lost engine computes its part again, from the {@link PeerMessages} logs.
 *
 * <p>The engine keeps an overlay on the recorded history, split into partitions by key. In each round, all partitions
 * take their messages and executors' results, evaluate the calls that those concern, and fold the fields that have
 * changed, which finds further calls. Every result of an executor is only a prediction, which the engine validates.
 * A step depends only on earlier steps, so the state in which no engine has work is unique: that of a serial pass.
 */
public final class ReplayEngine {
    private final MemoryBudget.Reservation memory;

    /** Present until the first call, so that no work is done on the thread that creates the engine. */
    private @Nullable Supplier<EngineState> factory;

    private volatile @Nullable EngineState state;
    private String refusal = "";

    public ReplayEngine(
            ReplayJob job,
            History history,
            Topology topology,
            Background background,
            MemoryBudget.Reservation memory,
            int maxTailRecords) {
        this(
                job,
                history,
                topology,
                new Workers(background),
                memory,
                EngineLimits.create(memory.getMaxBytes(), maxTailRecords));
    }

    ReplayEngine(
            ReplayJob job,
            History history,
            Topology topology,
            Workers workers,
            MemoryBudget.Reservation memory,
            EngineLimits limits) {
        this.memory = memory;
        factory = () -> new EngineState(
                new ReplayContext(job, history, topology, new EngineMemory(memory, limits.cacheBytes())),
                workers,
                limits,
                memory);
    }

    /** Does a bounded amount of work. After a refusal, calls do nothing, and the engine is never idle. */
    public synchronized ReplayOutput advance(ReplayInput input) {
        EngineState current = factory == null ? state : factory.get();
        state = current;
        factory = null;
        try {
            return current == null ? ReplayOutput.createRefusal(refusal) : current.advance(input);
        } catch (ReplayRefusedException error) {
            refusal = String.valueOf(error.getMessage());
        } catch (SpillException error) {
            refusal = "the corrected history exceeds the tracer's memory budget, and " + error.getMessage()
                    + "; free disk space on the log nodes, or give them more heap";
        }
        close();
        return ReplayOutput.createRefusal(refusal);
    }

    /** Returns whether this repair removes the request. Only between calls of {@link #advance}. */
    public boolean isMember(long requestId) {
        EngineState current = state;
        return current != null && current.requests.findRemoval(requestId) != null;
    }

    /** Returns requests that have ended in a replayed period. Only between calls of {@link #advance}. */
    public synchronized CommandSample sampleCommands(long fromMillis, long toMillis) {
        EngineState current = state;
        return current == null ? CommandSample.EMPTY : current.sampleCommands(fromMillis, toMillis);
    }

    /** Returns an estimate of the memory in use. Only between calls of {@link #advance}. */
    public long getAllocatedBytes() {
        EngineState current = state;
        return current == null ? 0 : current.getAllocatedBytes();
    }

    /** Returns how often an executor has been asked to run a call. Only between calls of {@link #advance}. */
    public long getExecutionCount() {
        EngineState current = state;
        return current == null ? 0 : current.getExecutionCount();
    }

    /** Returns how often a call has been evaluated. Only between calls of {@link #advance}. */
    long getEvaluationCount() {
        EngineState current = state;
        return current == null ? 0 : current.getEvaluationCount();
    }

    /** Waits for a running call, and frees the memory. Any thread but the owner thread may call. */
    public synchronized void close() {
        EngineState current = state;
        if (current != null) {
            current.context.allocator.deleteSpillFile();
        }
        factory = null;
        state = null;
        memory.close();
    }
}
