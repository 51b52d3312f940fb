package dev.untaint.replication;

import dev.untaint.model.lineage.LossAcceptance;
import dev.untaint.protocol.environment.ReplicaControl;
import dev.untaint.protocol.environment.ReplicatedLog;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.Principal;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** One of the three replicas of a log. Any thread may call any method. */
public interface RaftReplica extends ReplicatedLog, ReplicaControl, AutoCloseable {
    /** The largest command that {@link #propose} accepts. */
    int MAX_COMMAND_BYTES = 40 << 20;

    @Override
    int getLeaderReplica();

    /** Returns the saved {@link CheckpointedStateMachine#getLastUseMillis} of a replica's directory, or 0. */
    static long readLastUseMillis(Path directory) throws IOException {
        return readLineage(directory).lastUseMillis();
    }

    /** Returns the random ids of the terms that are saved in a replica's directory. */
    static List<Long> readTermIds(Path directory) throws IOException {
        return readLineage(directory).terms().stream().map(LogLineage.Term::id).toList();
    }

    private static LogLineage readLineage(Path directory) throws IOException {
        LineageFile file = new LineageFile(directory);
        file.load();
        return file.get();
    }

    /**
     * Binds the replica's port and returns. The replica joins its group and calls {@code factory} in the background.
     *
     * @param ownerExecutor the single thread that runs all calls of the state machine
     * @throws IOException if the port or the directory is in use, or if the directory belongs to another group
     */
    static RaftReplica start(ReplicaOptions options, Executor ownerExecutor, StateMachineFactory factory)
            throws IOException {
        return ReplicaSupervisor.start(
                options, ownerExecutor, factory, options.directory().toFile()::getUsableSpace);
    }

    /**
     * Replaces the addresses, the {@link ReplicaOptions#spareNames} and the {@link PeerTls#replicaSubjects} of the
     * other two replicas. From then on, a node that has been replaced is refused.
     */
    void updatePeers(List<InetSocketAddress> peers, List<String> spareNames, List<? extends Principal> subjects);

    /**
     * Writes a checkpoint that covers every entry this replica has applied. The result completes on any thread once it
     * is fsynced, or fails with an {@link IOException} if the write fails or the replica is not running.
     */
    CompletableFuture<Void> createCheckpoint();

    /** Replaces the state machine, which has failed with {@code cause}, with one that is restored from the files. */
    void restartStateMachine(Throwable cause);

    /**
     * Restores the corrupt pages in a range of {@code file}, in place, and returns whether the range is intact now.
     * That needs a file of the working directory that the newest checkpoint links under the same name.
     */
    boolean repairRange(Path file, long position, int byteCount);

    /** Returns the disk space that {@link #repairRange} costs. */
    long getParityBytes();

    /** Returns whether the state machine has applied all terms before the leader's, and is not suspended. */
    boolean isServing();

    /**
     * Returns whether this replica has recently applied all that the leader had committed, so that another replica can
     * stop without delaying commits.
     */
    boolean isInSync();

    /** Returns why the three replicas may have lost a committed entry, and so elect no leader; else an empty string. */
    String getLossEvidence();

    /**
     * Resumes the group from its most complete replica, and makes {@code acceptance} the {@link #getLossAcceptance} of
     * the replicas. Those that hold another history set it aside. Blocks for a few seconds at most.
     *
     * @throws IOException if a replica that is needed does not answer; the call may be repeated
     */
    void acceptLoss(LossAcceptance acceptance) throws IOException;

    /** Returns the reader for backups. */
    LogExport getExport();

    ReplicaMetrics getMetrics();

    /** If this replica leads, tries to make another one the leader. Blocks for a few seconds at most. */
    void giveUpLeadership();

    /** Stops the replica and closes its state machine. Blocks: call it off the owner thread, while that still runs. */
    @Override
    void close();
}
