package dev.untaint.control.group;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.HistoryWriter;
import dev.untaint.analysis.history.StreamState;
import dev.untaint.control.group.GroupCommand.AppendRecords;
import dev.untaint.control.lineage.LineageCommand;
import dev.untaint.control.lineage.LineageState;
import dev.untaint.model.id.Stamp;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.Terms;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.EngineRun;
import dev.untaint.model.repair.FieldBase;
import dev.untaint.model.repair.FoldBases;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.repair.Policy;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.environment.Leases;
import dev.untaint.protocol.message.StreamMessage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of a log group. It changes only by commands, deterministically, on the owner thread. A command
 * whose precondition no longer holds changes nothing.
 */
final class GroupState {
    private final HistoryWriter history;
    private final Map<Integer, StreamState> streams = new HashMap<>();
    private final List<StreamMessage.Commit> commits;
    private final List<PreparedRepair> committed;
    private final List<MemberBatch> savedMembers;
    private final GroupLayout layout;
    private final LineageState lineage;
    private final StreamLineages streamLineages;
    private final StreamOwners streamOwners;
    private @Nullable PreparedRepair prepared;
    private Stamp savedRunId;
    private long expiredOffset;
    private long expiredBeforeMillis;
    private Policy policy;
    private RetainedWorklists worklists;

    /** Not part of a checkpoint, whose records are assumed to include steps. */
    private boolean hasSteps;

    private volatile long lastStepMillis;

    GroupState(int group, Topology topology, GroupSnapshot snapshot, HistoryWriter history) {
        this.history = history;
        snapshot.streams().forEach(stream -> streams.put(stream.shardId(), stream));
        commits = new ArrayList<>(snapshot.commits());
        committed = new ArrayList<>(snapshot.committed());
        savedMembers = new ArrayList<>(snapshot.savedMembers());
        prepared = snapshot.prepared();
        savedRunId = snapshot.savedRunId();
        expiredOffset = snapshot.expiredOffset();
        expiredBeforeMillis = snapshot.expiredBeforeMillis();
        layout = new GroupLayout(group, topology, snapshot.layout(), this, history);
        policy = snapshot.policy();
        hasSteps = snapshot.streams().stream().anyMatch(stream -> stream.endPosition() > 0);
        lineage = new LineageState(group, snapshot.lineage());
        streamLineages = new StreamLineages(this, snapshot.streamLineages());
        streamOwners = new StreamOwners(snapshot.streamOwners());
        RetainedWorklists savedWorklists = snapshot.worklists();
        worklists =
                savedWorklists != null ? savedWorklists : RetainedWorklists.EMPTY.markIncomplete(findExpiredEpoch());
    }

    GroupSnapshot createSnapshot() {
        return new GroupSnapshot(
                List.copyOf(streams.values()),
                List.copyOf(commits),
                List.copyOf(committed),
                prepared,
                savedRunId,
                List.copyOf(savedMembers),
                expiredOffset,
                expiredBeforeMillis,
                layout.createSnapshot(),
                policy,
                lineage.createSnapshot(),
                streamLineages.createSnapshot(),
                streamOwners.createSnapshot(),
                worklists);
    }

    void apply(GroupCommand command) {
        if (advancesPosition(command)) {
            lineage.advancePosition();
        }
        switch (command) {
            case GroupCommand.Open open -> {
                putStream(getStream(open.shardId()).withOwner(open.owner(), streamLineages.startBranch(open)));
                layout.pinInitialDigest(open.owner().layoutDigest());
                if (open.timeMillis() != 0) { // A command of schema version 3 names no node.
                    streamOwners.addOpening(
                            open.shardId(),
                            open.nodeId(),
                            getStream(open.shardId()).writerEpoch());
                }
            }
            case GroupCommand.ChangeLineage(LineageCommand change) -> {
                lineage.apply(change);
                if (change instanceof LineageCommand.AcceptLoss accept) {
                    streams.replaceAll(
                            (_, stream) -> stream.withLoss(accept.acceptance().timeMillis()));
                }
            }
            case GroupCommand.SkipRepair(StreamMessage.Commit commit) -> {
                commits.add(commit);
                prepared = null;
            }
            case GroupCommand.FinishResumption(long firstIntactTransferId) -> {
                lineage.finishResumption();
                layout.setFirstIntactTransferId(firstIntactTransferId);
            }
            case AppendRecords append -> applyAppend(append);
            case GroupCommand.Close(int shardId, long writerEpoch) -> {
                if (getStream(shardId).writerEpoch() == writerEpoch) {
                    streams.put(shardId, getStream(shardId).withClose());
                }
            }
            case GroupCommand.SaveMembers(Stamp runId, MemberBatch batch) -> {
                selectSavedRun(runId);
                batch.applyTo(savedMembers);
            }
            case GroupCommand.Prepare(PreparedRepair repair) -> {
                selectSavedRun(repair.runId());
                prepared = repair.withMembers(savedMembers);
            }
            case GroupCommand.Decide decision -> applyDecision(decision);
            case GroupCommand.DiscardMembers(Stamp runId) -> {
                if (runId.equals(savedRunId)) {
                    selectSavedRun(Stamp.ZERO);
                }
            }
            case GroupCommand.Expire expiry -> applyExpiry(expiry);
            case GroupCommand.RetainWorklists(RetainedWorklists added) -> worklists = worklists.addRecords(added);
            case GroupCommand.LayoutCommand layoutCommand -> {
                hasSteps |= layoutCommand instanceof GroupCommand.AddCopy;
                layout.apply(layoutCommand);
            }
            case GroupCommand.SavePolicy(Policy next) -> policy = next.version() > policy.version() ? next : policy;
            case GroupCommand.Barrier _ -> {}
        }
    }

    private static boolean advancesPosition(GroupCommand command) {
        return command instanceof AppendRecords append
                ? append.append().recordCount() > 0
                : !(command instanceof GroupCommand.ChangeLineage || command instanceof GroupCommand.Barrier);
    }

    private void applyAppend(AppendRecords command) {
        StreamState stream = getStream(command.shardId());
        StreamMessage.Append append = command.append();
        if (stream.accepts(append)) {
            if (append.recordCount() > 0) {
                history.append(
                        layout.getStreamId(command.shardId()),
                        append.firstPosition(),
                        append.records(),
                        command.timeMillis());
                if (RecordView.containsStep(append.records(), append.records().length)) {
                    hasSteps = true;
                    lastStepMillis = Math.max(getLastStepMillis(), command.timeMillis());
                }
            }
            streams.put(command.shardId(), stream.withAppend(append));
            streamOwners.setLeaseExtension(command.shardId(), append.leaseExtensionMillis());
        }
    }

    private void selectSavedRun(Stamp runId) {
        if (!runId.equals(savedRunId)) {
            savedRunId = runId;
            savedMembers.clear();
        }
    }

    private void applyDecision(GroupCommand.Decide decision) {
        if (prepared == null || !prepared.attempt().equals(decision.attempt())) {
            return;
        }
        if (decision.committed()) {
            Closure closure = prepared.closure();
            committed.add(prepared);
            commits.add(new StreamMessage.Commit(
                    closure.epoch(),
                    closure.repairId(),
                    closure.selector().getEndMillis(),
                    decision.releasesHeld(),
                    closure.cutoverTimestamp()));
            selectSavedRun(Stamp.ZERO);
        }
        prepared = null;
    }

    private void applyExpiry(GroupCommand.Expire expiry) {
        if (layout.isPinningHistory()) {
            return;
        }
        expiredOffset = Math.max(expiredOffset, expiry.offset());
        expiredBeforeMillis = Math.max(expiredBeforeMillis, expiry.beforeMillis());
        history.expire(expiredOffset);
        layout.removeExpiredRanges(expiredOffset);
        for (Closure closure : getSavedClosures()) {
            if (isObsolete(closure, expiry.obsoleteEpoch())) {
                worklists = worklists.markUndone(closure);
                if (mayHaveLostMemberSteps(closure)) {
                    worklists = worklists.markIncomplete(closure.epoch());
                }
            }
        }
        committed.removeIf(repair -> isObsolete(repair.closure(), expiry.obsoleteEpoch()));
        if (!expiry.hasRetainedWorklists()) {
            worklists = worklists.markIncomplete(findExpiredEpoch());
        }
    }

    /** Returns the last epoch whose closure has expired, or 0. */
    int getObsoleteEpoch() {
        return committed.isEmpty() ? getEpoch() : committed.getFirst().closure().epoch() - 1;
    }

    boolean mayHaveLostMemberSteps(Closure closure) {
        return closure.mayPrecedeLoss(lineage.getAcceptance().timeMillis());
    }

    /** Returns the last epoch of which a record may have expired, or 0. */
    private int findExpiredEpoch() {
        int epoch = getEpoch();
        for (Closure closure : getSavedClosures().reversed()) {
            if (closure.epoch() == epoch && closure.endOffset() >= expiredOffset) {
                epoch--;
            }
        }
        return epoch;
    }

    RetainedWorklists getWorklists() {
        return worklists;
    }

    boolean isObsolete(Closure closure, int obsoleteEpoch) {
        return closure.epoch() <= obsoleteEpoch
                && closure.endOffset() <= expiredOffset
                && !layout.getRanges().mayHaveMembers(closure.epoch());
    }

    void putStream(StreamState stream) {
        streamOwners.setLeaseExtension(stream.shardId(), Leases.MAX_EXTENSION_MILLIS);
        streams.put(stream.shardId(), stream);
    }

    /** Adds a closure that another group has committed. */
    void addClosure(Closure closure) {
        committed.add(new PreparedRepair(Stamp.ZERO, Stamp.ZERO, closure, List.of()));
        committed.sort(Comparator.comparingInt(repair -> repair.closure().epoch()));
    }

    /** Returns the bases of a shard's fields, for each closure that has them. */
    List<FoldBases.OfShard> listBases(Topology topology, int shardId) {
        ShardInfo shard = topology.getShard(shardId);
        Predicate<FieldBase> isOwned = base -> base.serviceHash() == Terms.hashService(shard.service())
                && shard.equals(topology.findOwner(shard.service(), base.key()));
        return getSavedClosures().stream()
                .filter(closure -> closure.getBases().shardIds().contains(shardId))
                .map(closure -> new FoldBases.OfShard(
                        closure.epoch(),
                        closure.getBases().fields().stream().filter(isOwned).toList()))
                .toList();
    }

    /** Takes the result of {@link #listBases} in the group from which a shard's records have come. */
    void addBases(int shardId, List<FoldBases.OfShard> bases) {
        committed.replaceAll(repair -> {
            Closure closure = repair.closure();
            List<FieldBase> fields = bases.stream()
                    .filter(ofShard -> ofShard.epoch() == closure.epoch())
                    .map(FoldBases.OfShard::fields)
                    .findFirst()
                    .orElse(null);
            return new PreparedRepair(
                    repair.runId(),
                    repair.attempt(),
                    closure.withBases(closure.getBases().withShard(shardId, fields)),
                    repair.shardsWithWork());
        });
    }

    void setCommits(List<StreamMessage.Commit> allCommits) {
        commits.clear();
        commits.addAll(allCommits);
    }

    /** Returns whether the log may have clients' data. A shard appends other records without any client. */
    boolean hasSteps() {
        return hasSteps;
    }

    long getLastStepMillis() {
        return lastStepMillis;
    }

    LineageState getLineage() {
        return lineage;
    }

    StreamOwners getStreamOwners() {
        return streamOwners;
    }

    StreamLineages getStreamLineages() {
        return streamLineages;
    }

    /** Returns the committed repair of {@code epoch}, unless its closure has expired. */
    @Nullable PreparedRepair findCommitted(int epoch) {
        return committed.stream()
                .filter(repair -> repair.closure().epoch() == epoch)
                .findFirst()
                .orElse(null);
    }

    GroupLayout getLayout() {
        return layout;
    }

    /** Returns the history of the streams and keys that the group holds now. */
    History getHistory() {
        return layout.getOwnedHistory();
    }

    /** Returns the history with all copies, under their stream ids. */
    History getStoredHistory() {
        return history;
    }

    StreamState getStream(int shardId) {
        StreamState stream = streams.get(shardId);
        return stream != null ? stream : StreamState.createEmpty(shardId);
    }

    Collection<StreamState> getStreams() {
        return streams.values().stream()
                .filter(stream -> layout.holdsStream(stream.shardId()))
                .toList();
    }

    int getEpoch() {
        return commits.size();
    }

    List<StreamMessage.Commit> getCommitsAfter(int epoch) {
        return List.copyOf(commits.subList(Math.min(epoch, commits.size()), commits.size()));
    }

    long findLastDefaultStartMillis(int fromEpoch) {
        return getSavedClosures().stream()
                .filter(closure -> closure.epoch() >= fromEpoch)
                .mapToLong(closure -> closure.selector().defaultFromMillis())
                .max()
                .orElse(0);
    }

    /** Returns the repairs whose revisions this group has lost, unless a later one has computed them again. */
    List<Integer> listLostEpochs() {
        List<Integer> epochs = new ArrayList<>();
        for (Closure closure : getSavedClosures()) {
            EngineRun run = closure.engineRun();
            if (run != null && run.hasRevisions()) {
                epochs.removeAll(run.recomputedEpochs());
            } else if (run != null) {
                epochs.add(closure.epoch());
            }
        }
        return epochs;
    }

    /** Returns the retained closures, in epoch order. */
    List<Closure> getSavedClosures() {
        return committed.stream().map(PreparedRepair::closure).toList();
    }

    /** Returns the retained closures before {@code epoch} as a fold needs them: see {@link CopiedRanges}. */
    List<Closure> getClosuresBefore(int epoch) {
        return layout.getRanges()
                .addRanges(getSavedClosures().stream()
                        .filter(closure -> closure.epoch() < epoch)
                        .toList());
    }

    List<Closure> getClosures() {
        return getClosuresBefore(Integer.MAX_VALUE);
    }

    @Nullable PreparedRepair getPrepared() {
        return prepared;
    }

    /** Returns the last committed repair if a shard still has work for it. */
    @Nullable PreparedRepair findUnfinished() {
        if (committed.isEmpty()) {
            return null;
        }
        PreparedRepair last = committed.getLast();
        boolean unfinished = last.shardsWithWork().stream()
                .filter(layout::holdsStream)
                .anyMatch(shardId -> getStream(shardId).summary().finishedEpoch()
                        < last.closure().epoch());
        return unfinished ? last : null;
    }

    /** Returns the members of the retained closures in epoch order, and then those of the saved run. */
    List<MemberBatch> listSavedBatches() {
        return Stream.concat(
                        getSavedClosures().stream().flatMap(closure -> closure.batches().stream()),
                        savedMembers.stream())
                .toList();
    }

    Stamp getSavedRunId() {
        return savedRunId;
    }

    long getExpiredOffset() {
        return expiredOffset;
    }

    long getExpiredBeforeMillis() {
        return expiredBeforeMillis;
    }

    Policy getPolicy() {
        return policy;
    }
}
