package dev.untaint.server.admin.cache;

import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.report.scan.ReportMemory;
import dev.untaint.core.report.worklist.Repetitions;
import dev.untaint.core.report.worklist.Worklist;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Finds the effects that aliases stand for. An alias is the id of an emit that has repeated an effect without knowing
 * its id, as in a resubmission of schema version 4 or earlier.
 */
final class EffectAliases {
    private static final long ENTRY_BYTES = 512;

    /** Returns the rows of all groups for a part of {@link WorklistSection}. */
    interface PartSource {
        Lists.RowSource openPart(String part, int epoch);
    }

    private record Alias(int epoch, long originalId, long contentDigest, long[] earlierRequestIds) {
        /** A retained row lacks the descendants, and a later run may repeat the alias itself. */
        Alias merge(Alias other) {
            return epoch < other.epoch
                            || (epoch == other.epoch && earlierRequestIds.length >= other.earlierRequestIds.length)
                    ? this
                    : other;
        }
    }

    /** A resubmission of {@code firstEpoch} or later can have repeated the effect. */
    private record Effect(long id, int firstEpoch) {}

    private record RunContent(long originalId, long contentDigest) {}

    private static final class EqualEffects {
        final List<Effect> all = new ArrayList<>(1);
        final Map<Long, List<Effect>> byRequest = new HashMap<>(2);
    }

    private final Map<Long, Alias> aliasesById = new TreeMap<>();
    private final Map<Long, EqualEffects> effectsByContent = new HashMap<>();
    private final Map<Long, Integer> firstEpochsByEffect = new HashMap<>();
    private final ReportMemory.Allocation allocation;
    private long byteCount;
    private boolean isIncomplete;

    private EffectAliases(ReportMemory.Allocation allocation) {
        this.allocation = allocation;
    }

    /** Adds the aliases to {@code repetitions}, and returns the repetitions' rows with the ids that they stand for. */
    static Lists.RowSource resolveRows(PartSource parts, int epoch, Repetitions repetitions, ReportMemory memory)
            throws Exception {
        Lists.RowSource rows = parts.openPart(WorklistSection.REPEATED_PART, epoch);
        try (ReportMemory.Allocation allocation = memory.createAllocation()) {
            var aliases = new EffectAliases(allocation);
            rows.forEachRow(aliases::addAlias);
            aliases.readEffects(parts);
            aliases.pairAliases(repetitions);
        }
        return sink -> rows.forEachRow(row -> {
            row.remove(WorklistSection.EARLIER_REQUESTS_MEMBER);
            sink.accept(row.put(
                    "effect_id", Ids.formatEffectId(repetitions.resolveAlias(WorklistSection.getEffectId(row)))));
        });
    }

    private void addAlias(JsonNode row) {
        if (!row.has(WorklistSection.EARLIER_REQUESTS_MEMBER)) {
            return;
        }
        var alias = new Alias(
                row.path(WorklistSection.EPOCH_MEMBER).asInt(),
                Json.getRequestId(row, "original_request_id"),
                computeContentDigest(row),
                row.path(WorklistSection.EARLIER_REQUESTS_MEMBER)
                        .valueStream()
                        .mapToLong(JsonNode::asLong)
                        .toArray());
        addBytes(ENTRY_BYTES + (long) Long.BYTES * alias.earlierRequestIds.length);
        aliasesById.merge(WorklistSection.getEffectId(row), alias, Alias::merge);
        effectsByContent.computeIfAbsent(alias.contentDigest, _ -> new EqualEffects());
    }

    private void readEffects(PartSource parts) throws Exception {
        int lastEpoch =
                aliasesById.values().stream().mapToInt(Alias::epoch).max().orElse(0);
        for (int epoch = 1; epoch <= lastEpoch; epoch++) {
            int firstEpoch = epoch;
            parts.openPart(WorklistSection.EXPIRED_PART, epoch).forEachRow(row -> addEffect(row, firstEpoch));
        }
        if (lastEpoch > 1) {
            parts.openPart(WorklistSection.RESUBMISSION_PART, lastEpoch - 1)
                    .forEachRow(row -> addEffect(
                            row, row.path(WorklistSection.EPOCH_MEMBER).asInt() + 1));
        }
    }

    private void addEffect(JsonNode row, int firstEpoch) {
        isIncomplete |= row.has(WorklistSection.INCOMPLETE_MEMBER);
        EqualEffects equal = Worklist.STATUSES.contains(row.path("status").asString(""))
                ? effectsByContent.get(computeContentDigest(row))
                : null;
        if (equal != null) {
            addBytes(ENTRY_BYTES);
            var effect = new Effect(WorklistSection.getEffectId(row), firstEpoch);
            firstEpochsByEffect.merge(effect.id, firstEpoch, Math::min);
            equal.all.add(effect);
            equal.byRequest
                    .computeIfAbsent(Json.getRequestId(row, "request_id"), _ -> new ArrayList<>(1))
                    .add(effect);
        }
    }

    /** Equal emits of a run are paired in the order of their ids. Any further ones have repeated the last effect. */
    private void pairAliases(Repetitions repetitions) {
        Map<RunContent, Integer> emitCounts = new HashMap<>();
        aliasesById.forEach((aliasId, alias) -> {
            long[] effectIds = listCandidateIds(alias);
            boolean isEffectId = firstEpochsByEffect.getOrDefault(aliasId, Integer.MAX_VALUE) <= alias.epoch;
            if (effectIds.length > 0 && !isEffectId) {
                int emitCount =
                        emitCounts.merge(new RunContent(alias.originalId, alias.contentDigest), 1, Integer::sum);
                repetitions.addAlias(aliasId, effectIds[Math.min(emitCount, effectIds.length) - 1]);
            }
        });
    }

    /** Returns the sorted ids of the earlier runs' equal effects, or else that of the only equal effect. */
    private long[] listCandidateIds(Alias alias) {
        EqualEffects equal = Objects.requireNonNull(effectsByContent.get(alias.contentDigest));
        Stream<Effect> ownEffects = Arrays.stream(alias.earlierRequestIds)
                .boxed()
                .flatMap(requestId -> equal.byRequest.getOrDefault(requestId, List.of()).stream());
        long[] effectIds = streamIds(ownEffects, alias).sorted().toArray();
        if (effectIds.length > 0 || isIncomplete) {
            return effectIds;
        }
        long[] otherIds = streamIds(equal.all.stream(), alias).limit(2).toArray();
        return otherIds.length == 1 ? otherIds : effectIds;
    }

    private static LongStream streamIds(Stream<Effect> effects, Alias alias) {
        return effects.filter(effect -> effect.firstEpoch <= alias.epoch)
                .mapToLong(Effect::id)
                .distinct();
    }

    private void addBytes(long addedBytes) {
        byteCount += addedBytes;
        allocation.growTo(byteCount);
    }

    private static long computeContentDigest(JsonNode row) {
        return Rerun.PriorEffect.computeDigest(
                Json.MAPPER.writeValueAsBytes(List.of(row.path("service"), row.path("type"), row.path("payload"))));
    }
}
