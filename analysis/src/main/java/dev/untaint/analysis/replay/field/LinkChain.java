package dev.untaint.analysis.replay.field;

import dev.untaint.analysis.replay.access.Access;
import dev.untaint.model.replay.StepOrder;
import org.jspecify.annotations.Nullable;

/**
 * Decides which <b>links</b> of a field, the steps that read and then write it, run together. A link sees a difference
 * only when the previous one has run again, but an executor carries each write to the later links of its task. No
 * result depends on this. Not thread-safe.
 */
final class LinkChain {
    private static final int MAX_FOLLOWERS = 1_024;
    private static final int MAX_FOLLOWER_BYTES = 1 << 20;

    /** Each link pays for this many further runs as a follower. */
    private static final int CREDIT_PER_LINK = 8;

    private static final int MIN_STREAK = 8;

    private final FieldState field;
    private int followerCount;

    /** The last step that has seen a difference as a link, or has run as a follower. */
    private StepOrder frontier = StepOrder.MIN;

    /** The link that has last extended the frontier. */
    private @Nullable FieldNode frontierLink;

    /** The last link that has run because it was invalid, and not in the task of an earlier one. */
    private @Nullable FieldNode lastInvalidLink;

    private @Nullable Batch batch;

    /** The number of followers that batches before the frontier may still have. */
    private long credit;

    /** The batches since the last one that has gone back to an earlier link. */
    private long streak;

    /** After a streak of this length, batches need no credit. It doubles whenever such batches are rolled back. */
    private long requiredStreak = MIN_STREAK;

    private boolean hasExceededCredit;

    /**
     * A link before the frontier, with its followers.
     *
     * @param lastFollower the last step in its task
     * @param chainEnd the last step that is known to depend on it
     */
    private record Batch(
            FieldNode link,
            StepOwner owner,
            long outputNumber,
            int maxCount,
            StepOrder lastFollower,
            StepOrder chainEnd) {}

    LinkChain(FieldState field) {
        this.field = field;
    }

    static boolean isLink(@Nullable Access access) {
        return access != null && access.getPart(0) instanceof Access.Get && Access.hasWrite(access);
    }

    /** Takes a link that sees a difference. Its followers double in number while the chain goes on. */
    void extendFrontier(FieldNode link, boolean continuesChain) {
        if (frontier.isBefore(link.order)) {
            int maxCount = continuesChain ? 2 * followerCount + 1 : 0;
            FieldNode last = addFollowers(link, field.scope.maxSpeculatedTimestamp, maxCount);
            followerCount = countSteps(link, last);
            credit += CREDIT_PER_LINK * (followerCount + 1L);
            frontier = last.order;
            frontierLink = link;
        }
    }

    /** Returns whether the step at {@code site} depends on a batch that runs, and can no longer join its task. */
    boolean mustWait(StepSite site) {
        Batch running = findRunningBatch(site.order());
        return running != null
                && (running.outputNumber != field.scope.outputNumber || running.lastFollower.isBefore(site.order()));
    }

    /**
     * Prepares a rerun of the step at {@code site}. Each changed link before the frontier would pass through all later
     * ones by itself. So those run with it, and none starts while its task is outstanding.
     */
    void startBatch(StepSite site) {
        FieldNode link = field.findNode(site);
        if (link == null || !isLink(link.access) || findRunningBatch(link.order) != null) {
            return;
        }
        updateStreak(link);
        if (link.order.isBefore(frontier)) {
            int firstRunCount = link.equals(frontierLink) ? followerCount : 0;
            int maxCount = Math.max(firstRunCount, limitBatchSize(computeBatchSize(link)));
            FieldNode last = addFollowers(link, frontier.timestamp(), maxCount);
            int repeatedCount = Math.max(0, countSteps(link, last) - firstRunCount);
            hasExceededCredit |= repeatedCount > credit;
            credit = Math.max(0, credit - repeatedCount);
            batch = new Batch(link, site.owner(), field.scope.outputNumber, maxCount, last.order, findChainEnd(link));
        }
        lastInvalidLink = link;
    }

    private void updateStreak(FieldNode link) {
        if (lastInvalidLink == null || lastInvalidLink.order.isBefore(link.order)) {
            streak++;
        } else {
            requiredStreak *= hasExceededCredit ? 2 : 1;
            hasExceededCredit = false;
            streak = 0;
        }
    }

    /** If a slower chain gives the links their inputs, each would send large batches through all later links. */
    private int limitBatchSize(int size) {
        return streak > requiredStreak ? size : (int) Math.min(size, credit);
    }

    /** Returns the outstanding batch on which a step with {@code order} depends, or null. */
    private @Nullable Batch findRunningBatch(StepOrder order) {
        return batch != null
                        && batch.owner.isExecuting()
                        && batch.link.order.isBefore(order)
                        && !batch.chainEnd.isBefore(order)
                ? batch
                : null;
    }

    /** The size follows the progress since the last invalid link, so wasted runs are a multiple of useful ones. */
    private int computeBatchSize(FieldNode link) {
        if (batch == null || lastInvalidLink == null) {
            return 1;
        }
        int progress = countSteps(lastInvalidLink, link);
        return Math.max(batch.maxCount / 4, 2 * progress - (batch.lastFollower.isBefore(link.order) ? 1 : 2));
    }

    /** Returns the number of nodes after {@code first} up to {@code last}, but at most {@link #MAX_FOLLOWERS}. */
    private static int countSteps(FieldNode first, FieldNode last) {
        int count = 0;
        for (FieldNode node = first;
                node != null && count < MAX_FOLLOWERS && FieldNode.compare(node, last) < 0;
                node = node.next) {
            count++;
        }
        return count;
    }

    private StepOrder findChainEnd(FieldNode link) {
        FieldNode node = link;
        for (int count = 0; count < MAX_FOLLOWERS && node.next != null && !endsChain(node.next); count++) {
            node = node.next;
        }
        return node.order;
    }

    private static boolean endsChain(FieldNode node) {
        return node.access != null && node.access.getPart(0) instanceof Access.Put;
    }

    /** Has up to {@code maxCount} steps after {@code link} run speculatively. Returns the last, or {@code link}. */
    private FieldNode addFollowers(FieldNode link, long maxTimestamp, int maxCount) {
        FieldScope scope = field.scope;
        FieldNode last = link;
        long byteCount = 0;
        for (int count = 0; count < Math.min(maxCount, MAX_FOLLOWERS) && byteCount < MAX_FOLLOWER_BYTES; count++) {
            field.linkNext(last);
            FieldNode node = last.next;
            if (node == null
                    || endsChain(node)
                    || node.order.timestamp() > maxTimestamp
                    || (node.owner != null && node.owner.isExecuting())) {
                break;
            } else if (Access.hasPart(node.access, Access.Get.class) && !scope.isRemoved.test(node.requestId)) {
                scope.suspects.add(new Suspect(field.key.name, node.owner, node.offset, true));
                byteCount += FieldNode.countContentBytes(node.access);
            }
            last = node;
        }
        return last;
    }
}
