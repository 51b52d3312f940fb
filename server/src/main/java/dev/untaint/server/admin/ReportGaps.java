package dev.untaint.server.admin;

import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.server.admin.format.Json;
import io.javalin.http.Context;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import tools.jackson.databind.node.ObjectNode;

/** Why a list or its counts may be incomplete. One thread at a time adds to it, and then any thread may read it. */
final class ReportGaps {
    private static final String INCOMPLETE_HEADER = "Untaint-Incomplete";
    private static final String REASONS_HEADER = "Untaint-Incomplete-Reasons";
    private static final int MAX_LISTED_REASONS = 10;

    private final Set<String> reasons = new TreeSet<>();
    private final Set<String> silentShardNames = new HashSet<>();

    /** Returns the block for a gap that no later computation can close. */
    static RowBlock createPermanent(String reason) {
        return RowBlock.createEmpty(RowBlock.Category.of(RowBlock.Kind.INCOMPLETE, reason));
    }

    /** Returns the block for a gap that lasts until {@code shard} answers. */
    static RowBlock createSilent(ShardInfo shard) {
        return RowBlock.createEmpty(
                RowBlock.Category.of(RowBlock.Kind.INCOMPLETE, describeSilence(shard), shard.getName()));
    }

    static String describeSilence(ShardInfo shard) {
        return "shard " + shard.getName() + " did not answer";
    }

    /** Returns {@code blocks} without the gaps, which are added here as they are read. */
    RowBlock.Source extractFrom(RowBlock.Source blocks) {
        return sink -> blocks.forEachBlock(block -> {
            if (block.getKind() == RowBlock.Kind.INCOMPLETE) {
                reasons.add(block.getLabel(0));
                block.category().labels().stream().skip(1).forEach(silentShardNames::add);
            } else {
                sink.accept(block);
            }
        });
    }

    boolean isEmpty() {
        return reasons.isEmpty();
    }

    Set<String> getSilentShardNames() {
        return silentShardNames;
    }

    /** Returns the JSON of a page or of a section of the summary, with the gaps. */
    ObjectNode annotateJson(Object value) {
        ObjectNode json = Json.MAPPER.valueToTree(value);
        return json.put("incomplete", !isEmpty()).putPOJO("incomplete_reasons", listReasons());
    }

    void setHeaders(Context context) {
        context.header(INCOMPLETE_HEADER, Boolean.toString(!isEmpty()));
        if (!isEmpty()) {
            context.header(REASONS_HEADER, String.join("; ", listReasons()));
        }
    }

    private List<String> listReasons() {
        int omittedCount = reasons.size() - MAX_LISTED_REASONS;
        return Stream.concat(
                        reasons.stream().limit(MAX_LISTED_REASONS),
                        omittedCount > 0 ? Stream.of("and " + omittedCount + " more") : Stream.empty())
                .toList();
    }
}
