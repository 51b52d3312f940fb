package dev.untaint.core.resubmission;

import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.ResubmissionResult.SkipReason;
import dev.untaint.core.record.StoredRecord;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.repair.Policy;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Turns a page of undone requests into {@link Candidate candidates}. It needs the footprints of the requests from every
 * log group, then those of their children, and so on. One thread uses it at a time.
 */
public final class CandidatePageBuilder {
    /** Groups expire their histories independently, and a step's time is its own shard's estimate. */
    private static final long EXPIRY_MARGIN_MILLIS = 1_000;

    /** An undone request with its descendants. */
    private static final class Tree {
        final long position;
        final StreamRecord.Step firstStep;
        final Map<Long, Long> positionsByField = new LinkedHashMap<>();
        final Set<Rerun.PriorEffect> effects = new LinkedHashSet<>();

        @Nullable SkipReason skipReason;

        @Nullable RequestInfo sender;

        int descendantCount;

        Tree(StoredRecord stored, @Nullable SkipReason skipReason) {
            position = stored.position();
            firstStep = (StreamRecord.Step) stored.record();
            this.skipReason = skipReason;
        }
    }

    private final List<Tree> trees = new ArrayList<>();
    private final long lastPosition;
    private Map<Long, Tree> currentLevel = new TreeMap<>();
    private Map<Long, Tree> nextLevel = new TreeMap<>();

    public CandidatePageBuilder(CandidateIndex.Page page, SurvivorHistory history, Policy.ResubmissionOrder order) {
        lastPosition = page.lastPosition();
        for (StoredRecord stored : page.firstSteps()) {
            Tree tree = new Tree(stored, history.findSkipReason(stored, order));
            trees.add(tree);
            nextLevel.put(tree.firstStep.request().id(), tree);
        }
    }

    public long getLastPosition() {
        return lastPosition;
    }

    /** Returns the sorted ids whose footprints every group must supply next. The page is complete if there are none. */
    public long[] startLevel() {
        currentLevel = nextLevel;
        nextLevel = new TreeMap<>();
        currentLevel.values().removeIf(tree -> tree.skipReason != null);
        return currentLevel.keySet().stream().mapToLong(Long::longValue).toArray();
    }

    /** Adds one group's answer for the current level. The group may lack records before {@code expiredBeforeMillis}. */
    public void addFootprints(List<Footprint> footprints, long expiredBeforeMillis) {
        for (Footprint footprint : footprints) {
            Tree tree = currentLevel.get(footprint.requestId());
            if (tree != null && tree.skipReason == null) {
                addFootprint(tree, footprint);
            }
        }
        for (Tree tree : currentLevel.values()) {
            if (expiredBeforeMillis > 0 && tree.firstStep.timeMillis() - EXPIRY_MARGIN_MILLIS < expiredBeforeMillis) {
                tree.skipReason = SkipReason.HISTORY_EXPIRED;
            }
        }
    }

    private void addFootprint(Tree tree, Footprint footprint) {
        if (footprint.sender() != null
                && footprint.requestId() == tree.firstStep.request().id()) {
            tree.sender = footprint.sender();
        }
        footprint.writes().forEach(write -> tree.positionsByField.merge(write.term(), write.position(), Math::min));
        tree.effects.addAll(footprint.effects());
        tree.descendantCount += footprint.childIds().length;
        for (long childId : footprint.childIds()) {
            nextLevel.put(childId, tree);
        }
        if (footprint.tooLarge()
                || tree.positionsByField.size() + tree.effects.size() + tree.descendantCount > Footprint.MAX_ENTRIES) {
            tree.skipReason = SkipReason.TOO_LARGE;
        } else if (footprint.hasConflict()) {
            tree.skipReason = SkipReason.WRITE_CONFLICT;
        }
    }

    public List<Candidate> build() {
        return trees.stream().map(CandidatePageBuilder::createCandidate).toList();
    }

    private static Candidate createCandidate(Tree tree) {
        StreamRecord.Step step = tree.firstStep;
        Rerun earlier = step.request().rerun();
        Candidate.Plan plan = tree.skipReason != null
                ? null
                : new Candidate.Plan(
                        Objects.requireNonNull(step.input()),
                        tree.sender,
                        earlier == null ? step.timeMillis() : earlier.originalMillis(),
                        tree.positionsByField.entrySet().stream()
                                .map(entry -> new Rerun.PriorPosition(entry.getKey(), entry.getValue()))
                                .toList(),
                        List.copyOf(tree.effects));
        return new Candidate(tree.position, step.request(), step.key(), step.handler(), tree.skipReason, plan);
    }
}
