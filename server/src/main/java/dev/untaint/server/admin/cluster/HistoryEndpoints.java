package dev.untaint.server.admin.cluster;

import com.github.luben.zstd.ZstdCompressCtx;
import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.KeySlice;
import dev.untaint.analysis.selection.GroupHistory;
import dev.untaint.control.group.LogGroup;
import dev.untaint.model.record.HistoryPageWriter;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.topology.Topology;
import dev.untaint.server.admin.access.AuditEndpoints;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.HistoryJson;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Parameters;
import dev.untaint.server.admin.format.QueryCheck;
import dev.untaint.server.admin.routing.AdminServices;
import dev.untaint.server.admin.routing.Routing;
import dev.untaint.server.admin.scan.ScanThreads;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Exports the history: as a stream of JSON Lines, or in binary pages that a client can retry one by one. */
public final class HistoryEndpoints {
    /** Offsets count bytes, so this bounds the memory of a page. */
    private static final long MAX_PAGE_OFFSETS = 16 << 20;

    private static final int ZSTD_LEVEL = 1;

    private record OffsetRange(long fromOffset, long toOffset) {}

    private final AdminServices services;
    private final ScanThreads scans;

    public HistoryEndpoints(AdminServices services, ScanThreads scans) {
        this.services = services;
        this.scans = scans;
    }

    public void register(RoutesConfig routes) {
        Routing routing = services.routing();
        routes.get(
                "/v1/history",
                routing.asGroupList(this::prepareLines),
                QueryCheck.accept("group", "shard_ids", "compression", "details"));
        var offsetParameters = QueryCheck.accept("group");
        var pageParameters =
                QueryCheck.accept("group", "from_offset", "to_offset", "trace_ids", "details", "key_slice");
        routes.get(
                "/v1/history/offsets",
                routing.onGroup(context -> getOffsets(context, readHistory())),
                offsetParameters);
        routes.get("/v1/history/page", routing.onGroup(context -> getPage(context, readHistory())), pageParameters);
        routes.get(
                "/v1/history/replica/offsets",
                context -> getOffsets(context, readOwnHistory(context)),
                offsetParameters);
        routes.get("/v1/history/replica/page", context -> getPage(context, readOwnHistory(context)), pageParameters);
    }

    /** Returns the history of this node, which may be behind its leader's. */
    private History readOwnHistory(Context context) {
        if (!services.routing().selectGroups(context).test(services.local().getGroup())) {
            throw ApiException.createInvalid("this node is no replica of group " + context.queryParam("group"));
        }
        return services.local().readReplica(LogGroup::getHistory);
    }

    private History readHistory() {
        return services.local().readGroup(LogGroup::getHistory);
    }

    /** The parameter {@code shard_ids} limits the export to those shards, so that clients can export in parallel. */
    private Routing.ListWriter prepareLines(Context context) throws IOException {
        IntPredicate isSelected = parseShardIds(context.queryParam("shard_ids"));
        boolean hasDetails = Parameters.isTrue(context, "details");
        GroupHistory source = services.openHistory();
        History history = source.getHistory();
        if (!Routing.isPartOfClusterCall(context)) {
            AuditEndpoints.recordClusterExport(services.leaders(), context);
        }
        long endOffset = history.getEndOffset();
        return json -> {
            HistoryJson lines = hasDetails
                    ? HistoryJson.createWithExecutions(json, services.getTopology(), source::findClosure)
                    : new HistoryJson(json, services.getTopology(), false);
            history.scan(history.getStartOffset(), endOffset, stored -> {
                if (isSelected.test(stored.shardId())) {
                    lines.writeRecord(stored);
                }
                return true;
            });
        };
    }

    private void getOffsets(Context context, History history) {
        Json.respond(context, new OffsetRange(history.getStartOffset(), history.getEndOffset()));
    }

    private void getPage(Context context, History history) throws Exception {
        long fromOffset = parseOffset(context, "from_offset");
        long toOffset = parseOffset(context, "to_offset");
        KeySlice keys = parseKeySlice(context.queryParam("key_slice"));
        long maxOffset = Math.min(fromOffset + MAX_PAGE_OFFSETS, history.getEndOffset());
        if (toOffset < fromOffset || toOffset > maxOffset) {
            throw ApiException.createInvalid(
                    "to_offset must be from " + fromOffset + " to " + maxOffset + ", but is " + toOffset);
        }
        Topology topology = services.getTopology();
        boolean hasDetails = Parameters.isTrue(context, "details");
        var page = new HistoryPageWriter(Parameters.isTrue(context, "trace_ids"), hasDetails);
        byte[] compressed = scans.runPage(() -> {
            history.scan(fromOffset, toOffset, stored -> {
                if (!(stored.record() instanceof StreamRecord.Step step
                        && ((step.ops().isEmpty() && !hasDetails) || !keys.contains(step.key())))) {
                    page.addRecord(topology.getShard(stored.shardId()), stored.position(), stored.record());
                }
                return true;
            });
            try (var zstd = new ZstdCompressCtx()) {
                return zstd.setLevel(ZSTD_LEVEL).setChecksum(true).compress(page.toByteArray());
            }
        });
        // After the scan, which skips the records that expire while it runs.
        if (fromOffset < history.getStartOffset()) {
            throw new ApiException(HttpStatus.GONE, "expired", "the record at offset " + fromOffset + " has expired");
        }
        AuditEndpoints.recordClusterExport(services.leaders(), context);
        context.contentType("application/zstd").result(compressed);
    }

    private static long parseOffset(Context context, String name) {
        return Parameters.parseCount(name, Objects.requireNonNullElse(context.queryParam(name), "missing"));
    }

    private static KeySlice parseKeySlice(@Nullable String text) {
        try {
            return text == null ? KeySlice.ALL : KeySlice.parse(text);
        } catch (IllegalArgumentException e) {
            throw ApiException.createInvalid("key_slice must be I/N with 0 <= I < N, but is " + text);
        }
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
