package dev.untaint.control.group;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.replay.ReplayEngine;
import dev.untaint.analysis.replay.job.EncodedRevision;
import dev.untaint.analysis.replay.job.ReplayInput;
import dev.untaint.analysis.replay.job.ReplayJob;
import dev.untaint.analysis.replay.job.ReplayOutput;
import dev.untaint.analysis.trace.closure.TraceJob;
import dev.untaint.analysis.trace.closure.TraceOutput;
import dev.untaint.model.id.Stamp;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.EngineSetup;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.repair.RestoredRequests;
import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.environment.Background;
import dev.untaint.protocol.message.ControlMessage.RunSetup;
import dev.untaint.protocol.message.ControlMessage.ThrottleWindow;
import dev.untaint.protocol.message.ControlMessage.Throttling;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The background side of a {@link ReplayDriver}: creates the engine, and turns its output into what the group saves and
 * sends. One background task at a time calls it.
 */
final class ReplayWorker {
    private static final int CHUNK_BYTES = 64 << 10;

    /** {@code revisionChunks} are encoded by {@link StreamRecord.Revised#CHUNK_CODEC}. */
    record Result(ReplayOutput output, List<TraceOutput.Chunk> revisionChunks) {}

    private final Stamp runId;
    private final RunSetup setup;
    private final TraceJob job;
    private final int group;
    private final int maxTailRecords;
    private final History history;
    private final Topology topology;
    private final Background background;
    private final MemoryBudget.Reservation memory;

    private final List<Closure> closures;

    private final ThrottlePlanner throttlePlanner = new ThrottlePlanner();
    private @Nullable ReplayEngine engine;
    private boolean closed;

    /** Runs on the owner thread. */
    ReplayWorker(GroupTerm term, Stamp runId, RunSetup setup, TraceJob job, MemoryBudget.Reservation memory) {
        this.runId = runId;
        this.setup = setup;
        this.job = job;
        this.memory = memory;
        group = term.node.getGroup();
        maxTailRecords = term.node.maxTailRecords();
        history = term.state.getHistory();
        topology = term.state.getLayout().getTopology();
        background = term.node.environment().background();
        closures = term.state.getSavedClosures();
    }

    synchronized Result advance(ReplayInput input) {
        if (closed) {
            return new Result(ReplayOutput.NONE, List.of());
        } else if (engine == null) {
            engine = new ReplayEngine(createJob(), history, topology, background, memory, maxTailRecords);
        }
        ReplayOutput output = engine.advance(input);
        return new Result(output, encodeRevisions(output.revisions()));
    }

    synchronized Throttling planThrottles(ThrottleWindow window) {
        return engine == null
                ? Throttling.NONE
                : throttlePlanner.planThrottles(engine.sampleCommands(window.fromMillis(), window.toMillis()), window);
    }

    /** Only between calls of {@link #advance}. */
    boolean isMember(long requestId) {
        return engine != null && engine.isMember(requestId);
    }

    /** Waits for a running call, and frees the memory. */
    synchronized void close() {
        closed = true;
        if (engine != null) {
            engine.close();
            engine = null;
        }
    }

    private ReplayJob createJob() {
        EngineSetup engineSetup = Objects.requireNonNull(setup.engine());
        long[] candidateIds = engineSetup.kind() == RepairKind.REAPPLY
                ? new long[0]
                : RestoredRequests.listCandidates(closures, engineSetup);
        return new ReplayJob(job, engineSetup, group, candidateIds, setup.pins());
    }

    private List<TraceOutput.Chunk> encodeRevisions(List<EncodedRevision> revisions) {
        Map<Integer, List<StreamRecord.Revised>> recordsByShard = new TreeMap<>();
        for (EncodedRevision revision : revisions) {
            recordsByShard
                    .computeIfAbsent(revision.shardId(), _ -> new ArrayList<>())
                    .add(new StreamRecord.Revised(
                            job.epoch(),
                            runId,
                            revision.shardId(),
                            revision.key(),
                            revision.content(),
                            revision.hasNewChild()));
        }
        List<TraceOutput.Chunk> chunks = new ArrayList<>();
        recordsByShard.forEach((shardId, records) -> {
            for (int first = 0, end = 0; first < records.size(); first = end) {
                long byteCount = getBytes(records.get(end++));
                while (end < records.size() && byteCount + getBytes(records.get(end)) <= CHUNK_BYTES) {
                    byteCount += getBytes(records.get(end++));
                }
                chunks.add(new TraceOutput.Chunk(
                        shardId, StreamRecord.Revised.CHUNK_CODEC.encode(records.subList(first, end))));
            }
        });
        return chunks;
    }

    private static long getBytes(StreamRecord.Revised record) {
        return (long) record.key().length() + record.revision().length;
    }
}
