package dev.untaint.benchmarks.verification;

import dev.untaint.api.ErrorCode;
import dev.untaint.client.CallResponse;
import dev.untaint.client.ServiceClient;
import dev.untaint.examples.tamberlo.Audit;
import dev.untaint.examples.tamberlo.Audit.KeyExport;
import dev.untaint.examples.tamberlo.Gateway;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.json.JsonMapper;

/** Reads the stored fields of keys from their shards, through the gateway's audit query. Thread-safe. */
public final class KeyReader {
    static final int BATCH_SIZE = 256;

    private static final int MAX_ATTEMPT_COUNT = 100;
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    private final ServiceClient client;

    public KeyReader(ServiceClient client) {
        this.client = client;
    }

    /** Returns the fields of each key, in the order of {@code keys}. */
    List<KeyExport> readKeys(String service, List<String> keys) throws InterruptedException {
        var exports = new ArrayList<KeyExport>();
        for (int start = 0; start < keys.size(); start += BATCH_SIZE) {
            exports.addAll(readBatch(
                    new Audit.Request(service, keys.subList(start, Math.min(keys.size(), start + BATCH_SIZE)))));
        }
        return exports;
    }

    private List<KeyExport> readBatch(Audit.Request request) throws InterruptedException {
        // Any gateway key will do. One that varies spreads the batches over the gateway's shards.
        String gatewayKey = Audit.PRINCIPAL + "-" + request.keys().getFirst();
        for (int attempt = 1; ; attempt++) {
            CallResponse response =
                    client.call(Audit.PRINCIPAL, Gateway.NAME, gatewayKey, Audit.EXPORT_KEYS.name(), request);
            boolean isRetriable = response.status() == ErrorCode.OVERLOADED.httpStatus()
                    || response.status() == ErrorCode.UNAVAILABLE.httpStatus();
            if (!isRetriable || attempt == MAX_ATTEMPT_COUNT) {
                return JsonMapper.shared()
                        .treeToValue(response.requireSuccess().body(), Audit.Response.class)
                        .keys();
            }
            Thread.sleep(RETRY_DELAY);
        }
    }
}
