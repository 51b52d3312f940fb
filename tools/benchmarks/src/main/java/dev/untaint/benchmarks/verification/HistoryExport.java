package dev.untaint.benchmarks.verification;

import com.github.luben.zstd.Zstd;
import dev.untaint.analysis.history.KeySlice;
import java.util.ArrayDeque;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads one log group's history in pages. A failure repeats one page, not the export. */
final class HistoryExport {
    static final String LEADER_ROUTE = "/v1/history";
    static final String REPLICA_ROUTE = "/v1/history/replica";

    /** About 80,000 steps. */
    static final long PAGE_OFFSETS = 8 << 20;

    /** Each page in flight keeps a core of the leader busy. */
    private static final int MAX_PAGES_IN_FLIGHT = 4;

    private HistoryExport() {}

    /** Passes the decompressed pages to {@code consumer} in order, and returns the number of bytes received. */
    static long readPages(GroupClient group, Consumer<byte[]> consumer) throws InterruptedException {
        return readRoute(group, LEADER_ROUTE, "", consumer);
    }

    /**
     * Like {@link #readPages}, for some keys, from the replica that gets the calls instead of from the leader. The
     * oracle of a replay needs the details.
     */
    static void readReplicaPages(GroupClient group, KeySlice slice, boolean hasDetails, Consumer<byte[]> consumer)
            throws InterruptedException {
        readRoute(group, REPLICA_ROUTE, "&key_slice=" + slice + "&details=" + hasDetails, consumer);
    }

    static long readEndOffset(GroupClient group, String route) throws InterruptedException {
        return readOffsets(group, route).required("to_offset").longValue();
    }

    private static JsonNode readOffsets(GroupClient group, String route) throws InterruptedException {
        return JsonMapper.shared().readTree(group.download(route + "/offsets"));
    }

    private static long readRoute(GroupClient group, String route, String pageParameters, Consumer<byte[]> consumer)
            throws InterruptedException {
        JsonNode range = readOffsets(group, route);
        long nextOffset = range.required("from_offset").longValue();
        long endOffset = range.required("to_offset").longValue();
        long byteCount = 0;
        var downloads = new ArrayDeque<Future<byte[]>>();
        try (var tasks = new Tasks()) {
            while (nextOffset < endOffset || !downloads.isEmpty()) {
                if (nextOffset < endOffset && downloads.size() < MAX_PAGES_IN_FLIGHT) {
                    long toOffset = Math.min(nextOffset + PAGE_OFFSETS, endOffset);
                    String path = route + "/page?from_offset=" + nextOffset + "&to_offset=" + toOffset + pageParameters;
                    downloads.add(tasks.start(() -> group.download(path)));
                    nextOffset = toOffset;
                } else {
                    byte[] page = Tasks.getResult(downloads.remove());
                    byteCount += page.length;
                    consumer.accept(Zstd.decompress(page));
                }
            }
        }
        return byteCount;
    }
}
