package dev.untaint.examples.tamberlo;

import dev.untaint.api.CallResult;
import dev.untaint.api.Field;
import dev.untaint.api.FieldValues;
import dev.untaint.api.HandlerFailedException;
import dev.untaint.api.ParallelQueries;
import dev.untaint.api.QueryContext;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import dev.untaint.api.Value;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Lets an auditor export the stored fields of any key, through the gateway. */
public final class Audit {
    /** The only principal that may call {@link #EXPORT_KEYS}. */
    public static final String PRINCIPAL = "auditor";

    public static final QueryRef<Request, Response> EXPORT_KEYS =
            QueryRef.of(Gateway.NAME, "export_keys", Request.class, Response.class);

    private Audit() {}

    /** The keys to export. */
    public record Request(String service, List<String> keys) {}

    /** One entry per requested key, in the same order. */
    public record Response(List<KeyExport> keys) {}

    /** The fields of one key, by type. */
    public record KeyExport(Map<String, Long> integers, Map<String, String> strings) {}

    static Service.Builder addHandler(String serviceName, Service.Builder service) {
        return service.query(getExportRef(serviceName), Audit::exportKey);
    }

    static Response exportKeys(QueryContext context, Request request) {
        if (!context.principal().equals(PRINCIPAL)) {
            throw new HandlerFailedException("export_keys requires the principal " + PRINCIPAL);
        }
        QueryRef<Void, KeyExport> export = getExportRef(request.service());
        ParallelQueries calls = context.parallel();
        List<CallResult<KeyExport>> results =
                request.keys().stream().map(key -> calls.add(export, key)).toList();
        calls.join();
        return new Response(results.stream().map(CallResult::get).toList());
    }

    private static KeyExport exportKey(QueryContext context) {
        FieldValues fields = context.getAll();
        var export = new KeyExport(new TreeMap<>(), new TreeMap<>());
        for (String name : fields.names()) {
            switch (Objects.requireNonNull(fields.get(Field.untyped(name)))) {
                case Value.Int64 integer -> export.integers().put(name, integer.value());
                case Value.Bytes bytes -> export.strings().put(name, bytes.asString());
            }
        }
        return export;
    }

    private static QueryRef<Void, KeyExport> getExportRef(String service) {
        return QueryRef.of(service, "export_key", KeyExport.class);
    }
}
