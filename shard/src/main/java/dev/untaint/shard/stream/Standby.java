package dev.untaint.shard.stream;

import dev.untaint.model.lineage.StreamReceipt;
import dev.untaint.model.placement.ShardReport;
import dev.untaint.model.record.StreamPage;
import dev.untaint.protocol.environment.Leases;
import dev.untaint.protocol.message.StreamMessage;

/**
 * Keeps the store close to the end of a stream that another process owns. It lasts for one session.
 *
 * <p>The store is a witness like an owner's: each poll has the group check the receipt, and the store gets only records
 * of the branch that the receipt names.
 */
public final class Standby {
    private static final long POLL_MILLIS = 500;
    private static final long RESEND_MILLIS = 250;
    private static final long TAKEOVER_POLL_MILLIS = 50;
    /** A request to prepare for a takeover is valid for this long: an owner can pause for a lease between two. */
    private static final long TAKEOVER_MILLIS = Leases.MAX_EXPIRY_MILLIS;
    /** Longer than an election. */
    private static final long RESPONSE_TIMEOUT_MILLIS = 3_000;
    /** The lag up to which the shard accepts an offer of the stream. */
    private static final long MAX_FAILOVER_LAG_MILLIS = 1_500;
    /** The lag up to which it lets the owner release the stream. */
    private static final long MAX_HANDOVER_LAG_MILLIS = 250;

    private static final long NEVER = Long.MIN_VALUE / 2;

    /**
     * What the placement table says about this standby.
     *
     * @param preferred whether the assignment wants this process to own the stream
     * @param ownerDomain see {@link StreamMessage.Follow}
     */
    public record Role(boolean preferred, String ownerDomain) {}

    private final ShardContext context;
    private final ReceiptKeeper receipts;
    private final Recovery recovery;
    private final long startMillis;
    private long writerEpoch;
    /** The response to an earlier poll was not checked against the present receipt. */
    private long minFollowId;

    private long pollMillis = NEVER;
    private long responseMillis = NEVER;
    /** A response can wait behind the pages that a slow link still carries. */
    private long pageMillis = NEVER;
    /** The end of the stream at {@link #targetMillis}. */
    private long targetPosition;

    private long targetMillis = NEVER;
    /** The store has all records that were durable at this time. */
    private long completeMillis = NEVER;

    private long takeoverStartMillis;
    private long takeoverEndMillis = NEVER;
    private int cutOffCallerCount;
    private boolean awaitingResponse = true;

    public Standby(ShardContext context, ReceiptKeeper receipts, Recovery recovery) {
        this.context = context;
        this.receipts = receipts;
        this.recovery = recovery;
        minFollowId = context.createMessageId();
        startMillis = context.getMonotonicMillis();
    }

    public ShardReport.Role getRole() {
        if (isDisconnected()) {
            return ShardReport.Role.DISCONNECTED;
        }
        return isCurrent() ? ShardReport.Role.STANDBY : ShardReport.Role.CATCHING_UP;
    }

    private boolean isCurrent() {
        return isConfirmed() && wasCurrentAtLastResponse();
    }

    private boolean wasCurrentAtLastResponse() {
        recordProgress();
        return completeMillis != NEVER && responseMillis - completeMillis <= MAX_FAILOVER_LAG_MILLIS;
    }

    /** Returns whether the group has recently confirmed that its log has all that the store has. */
    public boolean isConfirmed() {
        return context.getMonotonicMillis() - responseMillis < RESPONSE_TIMEOUT_MILLIS;
    }

    /** Returns whether the group has not responded for seconds, so that it could not offer the stream either. */
    private boolean isDisconnected() {
        return !isConfirmed()
                && context.getMonotonicMillis() - Math.max(startMillis, pageMillis) >= RESPONSE_TIMEOUT_MILLIS;
    }

    /**
     * Polls faster and claims the stream for a while. Returns whether the owner may release it now.
     *
     * @param cutOffCallerCount the number of processes that reach this one, but not the owner
     */
    public boolean prepareTakeover(int cutOffCallerCount) {
        this.cutOffCallerCount = cutOffCallerCount;
        long now = context.getMonotonicMillis();
        if (now >= takeoverEndMillis) {
            takeoverStartMillis = now;
        }
        takeoverEndMillis = now + TAKEOVER_MILLIS;
        // The group learns that the store is current only from the poll after the one that made it so.
        return isCurrent()
                && completeMillis > Math.max(takeoverStartMillis + TAKEOVER_POLL_MILLIS, now - MAX_HANDOVER_LAG_MILLIS);
    }

    public void onTick(long nowMillis, Role role) {
        if (!awaitingResponse) {
            recovery.onTick(nowMillis); // Otherwise the page may be ahead of that response, and is not requested again.
        }
        boolean takingOver = nowMillis < takeoverEndMillis;
        StreamReceipt receipt = receipts.findReceipt();
        if (receipt == null
                || nowMillis - pollMillis
                        < (takingOver ? TAKEOVER_POLL_MILLIS : awaitingResponse ? RESEND_MILLIS : POLL_MILLIS)) {
            return;
        }
        pollMillis = nowMillis;
        receipts.savePeriodically(nowMillis);
        var follow = new StreamMessage.Follow(
                context.createMessageId(),
                context.topology.getInitialDigest(),
                receipt,
                wasCurrentAtLastResponse(),
                isDisconnected(),
                role.preferred || takingOver,
                takingOver ? cutOffCallerCount : 0,
                role.ownerDomain);
        if (awaitingResponse) {
            context.group.sendToAll(follow);
        } else {
            context.group.send(follow);
        }
        awaitingResponse = true;
    }

    /** Returns false if the store is of another history. It is then set aside, and the session must restart. */
    public boolean onFollowed(int senderNodeId, StreamMessage.Followed followed) {
        if (followed.followId() < minFollowId || followed.followId() >= context.createMessageId()) {
            return true;
        }
        minFollowId = context.createMessageId();
        context.group.followLeader(senderNodeId, followed.term());
        if (!receipts.followBranch(followed, writerEpoch == 0)) {
            return false;
        }
        writerEpoch = followed.lineage().getLastBranch().startMillis();
        awaitingResponse = false;
        if (isDisconnected()) {
            pollMillis = NEVER; // The group makes no offer before the next poll.
        }
        responseMillis = context.getMonotonicMillis();
        recordProgress();
        if (completeMillis == targetMillis) {
            targetPosition = followed.endPosition();
            targetMillis = responseMillis;
        }
        recovery.follow(followed.endPosition());
        return true;
    }

    public void onFetched(StreamMessage.Fetched fetched) {
        if (writerEpoch != 0 && fetched.writerEpoch() == writerEpoch) {
            pageMillis = context.getMonotonicMillis();
            receipts.advancePosition(
                    switch (fetched.page()) {
                        case StreamPage.Records page -> page.lastPosition();
                        case StreamPage.Base page -> page.basePosition();
                    });
            recovery.onFetched(fetched);
        }
    }

    private void recordProgress() {
        if (targetMillis != NEVER && recovery.getPosition() >= targetPosition) {
            completeMillis = targetMillis;
        }
    }
}
