package dev.untaint.core.resubmission;

import dev.untaint.core.record.Ids;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.ResubmissionResult.SkipReason;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Combines all groups' footprints of an undone request and its descendants into a {@link Decision}. */
public final class TreeFootprint {
    /** Groups expire their histories independently, and a step's time is its own shard's estimate. */
    public static final long EXPIRY_MARGIN_MILLIS = 1_000;

    private final long rootId;
    private final Map<Long, Rerun.PriorPosition> writePositions = new LinkedHashMap<>();
    private final Map<Long, Rerun.PriorPosition> keyPositions = new LinkedHashMap<>();
    private final Map<Long, Rerun.PriorPosition> inheritedPositions = new LinkedHashMap<>();
    private final Map<Long, Rerun.PriorPosition> lastPositions = new LinkedHashMap<>();
    private final Map<Long, Set<FieldWrites>> nonCommutingWritesByRequest = new HashMap<>();

    /** Those of the descendants that started. A sender precedes its children. */
    private final Map<Long, Footprint.Start> startsByDescendant = new LinkedHashMap<>();

    private final List<Rerun.PriorDescendant> pairableDescendants = new ArrayList<>();
    private final RestoredPositions restoredPositions = new RestoredPositions();
    private final TreeWrites writes = new TreeWrites();
    private final TreeEffects effects = new TreeEffects();
    private final Set<Long> descendantIds = new LinkedHashSet<>();
    private final Set<Long> startedIds = new HashSet<>();
    private @Nullable RequestInfo sender;
    private Footprint.@Nullable Start rootStart;
    private long maxDelayMillis;
    private boolean tooLarge;

    public TreeFootprint(long rootId) {
        this.rootId = rootId;
    }

    /** Returns whether a group that lacks records before {@code expiredBeforeMillis} may lack one of that time. */
    static boolean mayHaveExpired(long timeMillis, long expiredBeforeMillis) {
        return expiredBeforeMillis > 0 && timeMillis - EXPIRY_MARGIN_MILLIS < expiredBeforeMillis;
    }

    /** Returns the ids of the children whose footprints are needed next. */
    public long[] addFootprint(Footprint footprint) {
        if (tooLarge) {
            return new long[0];
        }
        Footprint.Start start = footprint.start();
        if (footprint.requestId() == rootId) {
            sender = footprint.sender() != null ? footprint.sender() : sender;
            rootStart = start != null ? start : rootStart;
        }
        if (start != null) {
            maxDelayMillis = Math.max(maxDelayMillis, footprint.requestId() == rootId ? 0 : start.delayMillis());
            startedIds.add(footprint.requestId());
            if (footprint.requestId() != rootId) {
                startsByDescendant.put(footprint.requestId(), start);
            }
            inheritRerun(start.request().rerun());
        }
        addPositions(writePositions, footprint.writePositions());
        if (keyPositions.size() < Footprint.MAX_KEYS) {
            addPositions(keyPositions, footprint.keyPositions());
        }
        effects.addFootprint(footprint.requestId(), footprint.outputs());
        Arrays.stream(footprint.childIds()).forEach(descendantIds::add);
        addLastPositions(footprint.lastPositions());
        footprint.lastPositions().stream().filter(RestoredPositions::isEntry).forEach(restoredPositions::addEntry);
        nonCommutingWritesByRequest
                .computeIfAbsent(footprint.requestId(), _ -> new HashSet<>())
                .addAll(footprint.nonCommutingWrites());
        writes.addFootprint(footprint);
        pairableDescendants.addAll(footprint.pairableChildren());
        int fieldCount = Math.max(writePositions.size(), restoredPositions.getFieldCount());
        tooLarge = footprint.tooLarge()
                || fieldCount + effects.getEffectCount() + descendantIds.size() > Footprint.MAX_ENTRIES;
        return tooLarge ? new long[0] : footprint.childIds();
    }

    /** Only the root has one here. That of a descendant is the same, or describes only requests in the tree. */
    private void inheritRerun(@Nullable Rerun rerun) {
        if (rerun != null) {
            addPositions(inheritedPositions, rerun.positions());
            addLastPositions(rerun.lastPositions());
            effects.inheritRerun(rerun);
            descendantIds.addAll(rerun.descendantIds());
        }
    }

    private static void addPositions(
            Map<Long, Rerun.PriorPosition> positionsByTerm, List<Rerun.PriorPosition> positions) {
        positions.forEach(prior -> positionsByTerm.merge(prior.term(), prior, Rerun.PriorPosition::selectEarlier));
    }

    private void addLastPositions(List<Rerun.PriorPosition> positions) {
        positions.stream()
                .filter(prior -> !RestoredPositions.isEntry(prior))
                .forEach(prior -> lastPositions.merge(prior.term(), prior, Rerun.PriorPosition::selectLater));
    }

    /** Returns the longest delay among the descendants that started. */
    public long getMaxDelayMillis() {
        return maxDelayMillis;
    }

    /** Some group may lack the records before {@code expiredBeforeMillis}. */
    public Decision createDecision(
            int epoch, int shardId, long expiredBeforeMillis, Predicate<RequestInfo> isContained) {
        Footprint.Start start = rootStart;
        SkipReason reason;
        if (tooLarge) {
            reason = SkipReason.TOO_LARGE;
        } else if (start == null || mayHaveExpired(start.timeMillis(), expiredBeforeMillis)) {
            reason = SkipReason.HISTORY_EXPIRED;
        } else if (!start.resubmittable()) {
            reason = SkipReason.NOT_RESUBMITTABLE;
        } else if (isContained.test(start.request())) {
            reason = SkipReason.PRINCIPAL_CONTAINED;
        } else {
            Rerun rerun = createRerun(epoch, start);
            if (!hasConflict(rerun)) {
                return new Decision.Run(rootId, shardId, sender, rerun);
            }
            reason = SkipReason.WRITE_CONFLICT;
        }
        return new Decision.Skip(rootId, shardId, reason);
    }

    /** Applies the rule of the shards' guards, so that only a write that arrives later can fail a step. */
    private boolean hasConflict(Rerun rootRerun) {
        if (nonCommutingWritesByRequest.values().stream().allMatch(Set::isEmpty)) {
            return false;
        }
        Map<Long, Rerun> rerunsByRequest = new HashMap<>();
        startsByDescendant.forEach((id, start) -> rerunsByRequest.put(
                id,
                rerunsByRequest
                        .getOrDefault(start.request().parentId(), rootRerun)
                        .predictChild(effects.findRequestSite(id), start.delayMillis())));
        return nonCommutingWritesByRequest.entrySet().stream().anyMatch(request -> {
            Rerun rerun = rerunsByRequest.getOrDefault(request.getKey(), rootRerun);
            return request.getValue().stream()
                    .anyMatch(other ->
                            other.isAfter(WriteOrigin.create(rerun, other.term(), rerun.findPosition(other.term()))));
        });
    }

    private static long getOriginalMillis(Footprint.Start start) {
        Rerun earlier = start.request().rerun();
        return earlier == null ? start.timeMillis() : earlier.originalMillis();
    }

    private Map<Long, Rerun.PriorPosition> collectPositions() {
        Map<Long, Rerun.PriorPosition> positions = new LinkedHashMap<>(writePositions);
        addPositions(positions, Footprint.listPositions(keyPositions, Footprint.MAX_KEYS));
        addPositions(positions, List.copyOf(inheritedPositions.values()));
        return positions;
    }

    private List<Rerun.PriorDescendant> listDescendants(Footprint.Start start) {
        Rerun earlier = start.request().rerun();
        List<Rerun.PriorDescendant> descendants = new ArrayList<>(earlier == null ? List.of() : earlier.descendants());
        for (Rerun.PriorDescendant child : pairableDescendants) {
            descendants.add(new Rerun.PriorDescendant(
                    child.id(),
                    effects.findRequestSite(child.id()),
                    child.targetDigest(),
                    child.inputDigest(),
                    startedIds.contains(child.id()),
                    child.delayMillis()));
        }
        return descendants;
    }

    /** If the root is a descendant of an earlier resubmission, no step must wait for a request that survives. */
    private TreeWrites.Order inheritOrder(Rerun earlier) {
        var order = new TreeWrites.Order(earlier.orderedWrites(), earlier.orderedReads());
        if (earlier.requestId() == rootId) {
            return order;
        }
        Set<Long> sites = Stream.concat(
                        Stream.of(rootId), pairableDescendants.stream().map(Rerun.PriorDescendant::id))
                .map(effects::findRequestSite)
                .collect(Collectors.toSet());
        return order.restrictToRequests(sites);
    }

    private Rerun createRerun(int epoch, Footprint.Start start) {
        Map<Long, Rerun.PriorPosition> positions = collectPositions();
        Map<Long, Rerun.PriorPosition> laterPositions = new LinkedHashMap<>(lastPositions);
        laterPositions.entrySet().removeAll(positions.entrySet());
        // A root has due times if it is a descendant of an earlier resubmission.
        Rerun earlier = start.request().rerun();
        TreeWrites.Order order =
                earlier == null ? writes.computeOrder(effects::findRequestSite) : inheritOrder(earlier);
        return new Rerun(
                epoch,
                rootId,
                Ids.NONE,
                getOriginalMillis(start),
                Footprint.listPositions(positions, Footprint.MAX_ENTRIES + Footprint.MAX_KEYS),
                effects.listEffects(),
                Ids.NONE,
                start.request().listReplacedIds(),
                List.copyOf(descendantIds),
                effects.listDescendantSites(),
                effects.findRequestSite(rootId),
                List.of(),
                restoredPositions.appendEntries(
                        Footprint.listPositions(laterPositions, Footprint.MAX_ENTRIES + Footprint.MAX_KEYS)),
                listDescendants(start),
                false,
                earlier == null ? 0 : earlier.dueMillis(),
                earlier == null ? 0 : earlier.recordedDueMillis(),
                order.writes(),
                earlier == null ? 0 : earlier.pairedSiteCount(),
                order.reads(),
                earlier == null ? Ids.NONE : earlier.getTreeId());
    }
}
