package dev.untaint.benchmarks.verification;

import dev.untaint.client.ServiceClient;
import dev.untaint.examples.tamberlo.Audit;
import dev.untaint.examples.tamberlo.Audit.KeyExport;
import dev.untaint.examples.tamberlo.Gateway;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads the stored fields of keys from their shards, through the gateway's audit query. Thread-safe. */
public final class KeyReader {
    static final int BATCH_SIZE = 256;
    private static final int THREAD_COUNT = 32;

    private final ServiceClient client;
    private final RetryPolicy retries;

    public KeyReader(ServiceClient client, RetryPolicy retries) {
        this.client = client;
        this.retries = retries;
    }

    /** Returns the fields of each key, in the order of {@code keys}. */
    List<KeyExport> readKeys(String service, List<String> keys) throws InterruptedException {
        List<List<String>> parts = keys.stream()
                .gather(Gatherers.windowFixed(Math.max(BATCH_SIZE, keys.size() / THREAD_COUNT)))
                .toList();
        try (var tasks = new Tasks()) {
            return Tasks.getResults(tasks.startAll(parts, part -> readSequentially(service, part))).stream()
                    .flatMap(List::stream)
                    .toList();
        }
    }

    private List<KeyExport> readSequentially(String service, List<String> keys) throws InterruptedException {
        var exports = new ArrayList<KeyExport>();
        for (int start = 0; start < keys.size(); start += BATCH_SIZE) {
            JsonNode response = readBatch(service, keys.subList(start, Math.min(keys.size(), start + BATCH_SIZE)));
            exports.addAll(JsonMapper.shared()
                    .treeToValue(response, Audit.Response.class)
                    .keys());
        }
        return exports;
    }

    /** Returns the {@link Audit.Response} for at most {@link #BATCH_SIZE} keys. */
    JsonNode readBatch(String service, List<String> keys) throws InterruptedException {
        return retries.run("reading " + service + "/" + keys.getFirst(), failureCount -> {
            // Any gateway key will do. One that varies spreads batches and attempts over the gateway's shards.
            String gatewayKey = Audit.PRINCIPAL + "-" + keys.getFirst() + "-" + failureCount;
            var request = new Audit.Request(service, keys);
            return client.call(Audit.PRINCIPAL, Gateway.NAME, gatewayKey, Audit.EXPORT_KEYS.name(), request)
                    .requireSuccess()
                    .body();
        });
    }
}
