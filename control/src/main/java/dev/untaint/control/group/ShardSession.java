package dev.untaint.control.group;

import dev.untaint.analysis.history.StreamState;
import dev.untaint.model.id.Stamp;
import dev.untaint.model.repair.Finding;
import dev.untaint.model.repair.LiveLoad;
import dev.untaint.model.repair.Pin;
import dev.untaint.model.repair.WorkShare;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.protocol.message.StreamMessage.ShardDirective;
import dev.untaint.protocol.message.StreamMessage.ShardStatus;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The leader's side of one shard's part in repairs: its directives, its status and its feed. It lasts for one term. */
final class ShardSession {
    private static final long FENCE_RESEND_MILLIS = 40;
    private static final long ACTIVE_RESEND_MILLIS = 100;
    private static final long IDLE_RESEND_MILLIS = 2_000;

    /** A shard that keeps its lease but ignores a repair for this long is closed. */
    private static final long RESPONSE_TIMEOUT_MILLIS = 5_000;

    final OutputLookups outputLookups;
    private final GroupTerm term;
    private final ShardInfo shard;
    private final StreamSession stream;
    private long writerEpoch;
    private @Nullable ShardStatus status;
    private @Nullable ShardFeed feed;
    private @Nullable ShardDirective directive;
    private ShardProbe probe = new ShardProbe();
    private @Nullable Stamp earlyFence;
    /** An attempt of the next epoch has ended before the owner reached its fence. */
    private boolean hasMissedFence;

    private long directiveMillis;
    private long statusMillis;
    private long fenceMillis;

    /** No status acknowledges a layout, so a new one is repeated for a while. */
    private long layoutMillis = Long.MIN_VALUE / 2;

    ShardSession(GroupTerm term, ShardInfo shard, long renewalMillis, Runnable onAppended) {
        this.term = term;
        this.shard = shard;
        this.outputLookups = new OutputLookups(term, shard);
        this.stream = new StreamSession(term, shard, renewalMillis, onAppended);
    }

    int getId() {
        return shard.id();
    }

    String getName() {
        return shard.getName();
    }

    StreamSession getStream() {
        return stream;
    }

    @Nullable ShardFeed getFeed() {
        return feed;
    }

    StreamMessage.PolicyStatus getPolicyStatus() {
        return status == null ? StreamMessage.PolicyStatus.EMPTY : status.policy();
    }

    /** Returns the pins that the shard's code declares. */
    Stream<Pin> streamPins() {
        return status == null
                ? Stream.empty()
                : status.pinnedFields().stream().map(field -> new Pin(shard.service(), field));
    }

    List<Finding> listFeedFindings() {
        return status != null && feed != null && feed.getId().equals(status.feedId())
                ? status.feedFindings()
                : List.of();
    }

    LiveLoad getLoad() {
        return status == null || isDown() ? LiveLoad.NONE : status.load();
    }

    void discardFeed() {
        feed = null;
    }

    /** Returns whether the status differs from the last one. */
    boolean onStatus(ShardStatus next) {
        followOwner();
        if (next.writerEpoch() != writerEpoch || (status != null && next.sequence() < status.sequence())) {
            return false;
        }
        boolean changed = !next.equals(status);
        status = next;
        statusMillis = term.node.getMonotonicMillis();
        probe.onResponse(next.directiveStamp(), statusMillis);
        if (feed != null) {
            feed.onStatus(next);
        }
        return changed;
    }

    /** A new owner has nothing of its predecessor's. */
    private void followOwner() {
        if (writerEpoch != stream.getState().writerEpoch()) {
            writerEpoch = stream.getState().writerEpoch();
            status = null;
            feed = null;
            directive = null;
            probe = new ShardProbe();
            earlyFence = null;
            hasMissedFence = false;
            statusMillis = term.node.getMonotonicMillis();
        }
    }

    /** Keeps a feed for the repair of {@code epoch} while the shard {@code mayHaveWork} that it has not loaded. */
    void updateFeed(int epoch, boolean mayHaveWork) {
        followOwner();
        StreamState state = stream.getState();
        boolean loaded = state.summary().finishedEpoch() >= epoch || (status != null && status.loadedEpoch() >= epoch);
        if (!mayHaveWork || !state.open() || loaded) {
            feed = null;
        } else if (feed == null) {
            feed = new ShardFeed(term, shard.id());
        }
    }

    void sendDirective(
            @Nullable Stamp groupFence,
            int feedEpoch,
            boolean repairActive,
            WorkShare workShare,
            Supplier<StreamMessage.RecentMembers> recentMembers,
            StreamMessage.ReplayDirective replay) {
        StreamState state = stream.getState();
        if (!state.open()) {
            return;
        }
        long now = term.node.getMonotonicMillis();
        int epoch = term.state.getEpoch();
        StreamMessage.Feed feedState = feed == null
                ? null
                : new StreamMessage.Feed(
                        feed.getId(), feedEpoch, feedEpoch <= epoch && feed.isComplete() ? feed.getChunkCount() : -1);
        Stamp fence = earlyFence != null ? earlyFence : groupFence;
        noteMissedFence(fence, epoch);
        boolean fenceChanged = directive == null || !Objects.equals(fence, directive.fence());
        if (fenceChanged) {
            fenceMillis = now;
        }
        var layout = new StreamMessage.ShardLayout(
                term.state.getLayout().getTopology().getChanges(),
                term.state.getLayout().findDrain(shard.id()));
        if (directive != null && !layout.equals(directive.layout())) {
            layoutMillis = now;
        }
        boolean lagging = now - layoutMillis < IDLE_RESEND_MILLIS
                || layout.drain() != null
                || status == null
                || status.fence() != null
                || status.replay().cutTimestamp() < replay.cutTimestamp()
                || status.replay().isRestricted()
                || status.loadedEpoch() < epoch
                || status.policy().version() < term.state.getPolicy().version();
        if (directive != null && directive.epoch() != epoch) {
            term.node.send(shard.id(), recentMembers.get());
        }
        if (fenceChanged
                || probe.needsDirective()
                || directive == null
                || directive.epoch() != epoch
                || directive.policy().version() != term.state.getPolicy().version()
                || directive.workShare().isIdle() != workShare.isIdle()
                || !layout.equals(directive.layout())
                || (fence != null && !isFenced(fence) && now - directiveMillis >= FENCE_RESEND_MILLIS)
                || !Objects.equals(feedState, directive.feed())
                || !replay.equals(directive.replay())
                || now - directiveMillis
                        >= (repairActive || lagging || !workShare.isIdle()
                                ? ACTIVE_RESEND_MILLIS
                                : IDLE_RESEND_MILLIS)) {
            directive = new ShardDirective(
                    term.createStamp(),
                    writerEpoch,
                    epoch,
                    term.state.getCommitsAfter(state.summary().finishedEpoch()),
                    fence,
                    feedState,
                    layout,
                    term.state.getPolicy(),
                    workShare,
                    term.state.getStreamLineages().getLossMillis(shard.id()),
                    term.state.findLastDefaultStartMillis(state.summary().finishedEpoch()),
                    term.state.getObsoleteEpoch(),
                    replay);
            directiveMillis = now;
            probe.onDirectiveSent(directive.stamp(), now);
            term.node.send(shard.id(), directive);
        }
        if (feed != null) {
            feed.sendChunks();
        }
    }

    private void noteMissedFence(@Nullable Stamp fence, int epoch) {
        if (directive != null) {
            Stamp previous = directive.fence();
            hasMissedFence |= previous != null && fence == null && !hasAcknowledged(previous);
            hasMissedFence &= directive.epoch() == epoch;
        }
    }

    boolean isSlow() {
        return !isDown() && (probe.isSlow() || hasMissedFence);
    }

    /** See {@link EarlyFences}. */
    void startEarlyFence() {
        if (earlyFence == null) {
            earlyFence = term.createStamp().toEarlyFence();
            term.loop.requestRun();
        }
    }

    void endEarlyFence() {
        earlyFence = null;
    }

    /** Returns whether an attempt would wait neither for the shard's fence nor for its feed. */
    boolean isFencedEarly() {
        return earlyFence != null && hasReached(earlyFence);
    }

    /**
     * Returns whether an attempt may start: the shard is offline or fenced, or has answered a directive since
     * {@code timeMillis}, either quickly or slowly again. Otherwise it gets one.
     */
    boolean probeSince(long timeMillis) {
        return stream.isOffline() || (earlyFence != null ? isFencedEarly() : probe.requestMeasurement(timeMillis));
    }

    /** Closes the stream if its owner has no lease or ignores the repair, so that the repair can proceed. */
    void closeIfUnresponsive(@Nullable Stamp fence) {
        long now = term.node.getMonotonicMillis();
        boolean ignoresFence = fence != null
                && directive != null
                && fence.equals(directive.fence())
                && !hasAcknowledged(fence)
                && now - fenceMillis > RESPONSE_TIMEOUT_MILLIS;
        if (stream.hasOwnerFailed() || ignoresFence || now - statusMillis > RESPONSE_TIMEOUT_MILLIS) {
            stream.close();
        }
    }

    /** Returns whether the stream is closed, or its owner's lease has expired. */
    boolean isDown() {
        return !stream.getState().open() || !stream.mayHoldLease();
    }

    void closeIfLeaseExpired() {
        if (stream.hasOwnerFailed()) {
            stream.close();
        }
    }

    /** Returns whether the history has all of the shard's steps up to {@code timestamp}, unless a clock is wrong. */
    boolean hasCut(long timestamp) {
        return isDown()
                || (status != null
                        && status.replay().cutTimestamp() >= timestamp
                        && stream.getState().endPosition() >= status.replay().cutPosition());
    }

    /** A shard that has failed may have appended steps after its last status. */
    long getTimestamp() {
        return Math.max(
                stream.getState().timestamp(),
                status == null ? 0 : status.replay().timestamp());
    }

    boolean isDrained(Stamp attempt) {
        return isDown() || (status != null && attempt.equals(status.replay().drained()));
    }

    private boolean hasAcknowledged(Stamp fence) {
        return status != null && fence.equals(status.fence());
    }

    /** Returns whether the history holds every command step that the stream can have before {@code fence} ends. */
    boolean isFenced(Stamp fence) {
        return stream.isOffline() || isFencedEarly() || hasReached(fence);
    }

    private boolean hasReached(Stamp fence) {
        return status != null && hasAcknowledged(fence) && stream.getState().endPosition() >= status.fencePosition();
    }

    boolean hasWholeFeed() {
        return feed != null
                && feed.isDelivered()
                && (getError().isEmpty() || !getRefusal().isEmpty());
    }

    /** Returns the time, from {@code fromMillis} at the earliest, for which the shard has sent no status or append. */
    long getUnresponsiveMillis(long fromMillis) {
        return term.node.getMonotonicMillis() - Math.max(fromMillis, Math.max(statusMillis, stream.getHeardMillis()));
    }

    /** Returns why the shard could never apply its whole feed, or an empty string. */
    String getRefusal() {
        return feed != null && feed.isDelivered() && status != null && status.errorPermanent()
                ? shard.getName() + " cannot apply the repair: " + status.error()
                : "";
    }

    /** Returns null unless the present owner has only the sweep of {@code epoch} left. */
    StreamMessage.@Nullable Settlement findSettlement(int epoch) {
        StreamMessage.Settlement settlement = status == null ? null : status.settlement();
        return settlement != null && settlement.epoch() == epoch ? settlement : null;
    }

    long getProgress() {
        return (status == null ? 0 : status.repairProgress() + status.feedChunkCount())
                + stream.getState().summary().finishedEpoch();
    }

    private String getError() {
        return status == null ? "" : status.error();
    }

    /** Returns the shard's name, with what is known to be wrong with it. */
    String describe() {
        String error = stream.getState().open() ? getError() : "down";
        return error.isEmpty() ? shard.getName() : shard.getName() + " (" + error + ")";
    }
}
