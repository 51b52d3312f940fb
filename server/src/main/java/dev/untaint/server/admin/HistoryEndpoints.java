package dev.untaint.server.admin;

import com.github.luben.zstd.ZstdCompressCtx;
import dev.untaint.core.cluster.Topology;
import dev.untaint.core.group.LogGroup;
import dev.untaint.core.history.History;
import dev.untaint.core.record.HistoryPageWriter;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.HistoryJson;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Parameters;
import dev.untaint.server.admin.format.QueryCheck;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Exports the history: as a stream of JSON Lines, or in binary pages that a client can retry one by one. */
final class HistoryEndpoints {
    /** Offsets count bytes, so this bounds the memory of a page. */
    private static final long MAX_PAGE_OFFSETS = 16 << 20;

    private static final int ZSTD_LEVEL = 1;

    private record OffsetRange(long fromOffset, long toOffset) {}

    private final AdminServices services;

    HistoryEndpoints(AdminServices services) {
        this.services = services;
    }

    void register(RoutesConfig routes) {
        Routing routing = services.routing();
        routes.get(
                "/v1/history",
                routing.asGroupList(this::prepareLines),
                QueryCheck.accept("group", "shard_ids", "compression"));
        routes.get("/v1/history/offsets", routing.onGroup(this::getOffsets), QueryCheck.accept("group"));
        routes.get(
                "/v1/history/page",
                routing.onGroup(this::getPage),
                QueryCheck.accept("group", "from_offset", "to_offset", "trace_ids"));
    }

    private History readHistory() {
        return services.local().readGroup(LogGroup::getHistory);
    }

    /** The parameter {@code shard_ids} limits the export to those shards, so that clients can export in parallel. */
    private Routing.ListWriter prepareLines(Context context) {
        IntPredicate isSelected = parseShardIds(context.queryParam("shard_ids"));
        History history = readHistory();
        long endOffset = history.getEndOffset();
        return json -> {
            HistoryJson lines = new HistoryJson(json, services.getTopology(), false);
            history.scan(history.getStartOffset(), endOffset, stored -> {
                if (isSelected.test(stored.shardId())) {
                    lines.writeRecord(stored);
                }
                return true;
            });
        };
    }

    private void getOffsets(Context context) {
        History history = readHistory();
        Json.respond(context, new OffsetRange(history.getStartOffset(), history.getEndOffset()));
    }

    private void getPage(Context context) {
        long fromOffset = parseOffset(context, "from_offset");
        long toOffset = parseOffset(context, "to_offset");
        History history = readHistory();
        long maxOffset = Math.min(fromOffset + MAX_PAGE_OFFSETS, history.getEndOffset());
        if (toOffset < fromOffset || toOffset > maxOffset) {
            throw ApiException.createInvalid(
                    "to_offset must be from " + fromOffset + " to " + maxOffset + ", but is " + toOffset);
        }
        Topology topology = services.getTopology();
        var page = new HistoryPageWriter(Parameters.isTrue(context, "trace_ids"));
        history.scan(fromOffset, toOffset, stored -> {
            if (!(stored.record() instanceof StreamRecord.Step step
                    && step.ops().isEmpty())) {
                page.addRecord(topology.getShard(stored.shardId()), stored.position(), stored.record());
            }
            return true;
        });
        // After the scan, which skips the records that expire while it runs.
        if (fromOffset < history.getStartOffset()) {
            throw new ApiException(HttpStatus.GONE, "expired", "the record at offset " + fromOffset + " has expired");
        }
        try (var zstd = new ZstdCompressCtx()) {
            context.contentType("application/zstd")
                    .result(zstd.setLevel(ZSTD_LEVEL).setChecksum(true).compress(page.toByteArray()));
        }
    }

    private static long parseOffset(Context context, String name) {
        return Parameters.parseCount(name, Objects.requireNonNullElse(context.queryParam(name), "missing"));
    }

    private static IntPredicate parseShardIds(@Nullable String text) {
        if (text == null) {
            return _ -> true;
        }
        try {
            return IntOpenHashSet.toSet(Arrays.stream(text.split(",", -1)).mapToInt(Integer::parseInt))::contains;
        } catch (NumberFormatException e) {
            throw ApiException.createInvalid("shard_ids must be comma-separated integers, but is " + text);
        }
    }
}
