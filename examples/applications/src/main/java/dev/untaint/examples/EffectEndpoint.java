package dev.untaint.examples;

import dev.untaint.api.CausalEffectHandler;
import dev.untaint.api.Compensator;
import dev.untaint.api.EffectHandler;
import dev.untaint.api.EffectType;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * Stands in for the outside world: posts {@code {"effect_id", "type", "payload", "action"}} to the URL in the setting
 * {@code effect_url}. Any status but 200 throws, so the runtime tries again. Without the setting, effects are logged at
 * debug level and never leave the process.
 */
public final class EffectEndpoint {
    private static final System.Logger LOG = System.getLogger(EffectEndpoint.class.getName());
    private static final int TIMEOUT_MILLIS = 10_000;

    private final @Nullable URI url;

    public EffectEndpoint(Map<String, String> settings) {
        String setting = settings.get("effect_url");
        url = setting == null ? null : URI.create(setting);
        if (url != null && (url.getHost() == null || !url.toString().matches("https?://.*"))) {
            throw new IllegalArgumentException("effect_url must be an http or https URL, but is " + setting);
        }
    }

    public <P> EffectHandler<P> createHandler(EffectType<P> type) {
        return (effectId, payload) -> post(effectId, type, payload, Map.of("action", "execute"));
    }

    /** Returns a handler that also posts the member {@code cause}. */
    public <P> CausalEffectHandler<P> createCausalHandler(EffectType<P> type) {
        return (effectId, payload, cause) -> post(effectId, type, payload, Map.of("action", "execute", "cause", cause));
    }

    public <P> Compensator<P> createCompensator(EffectType<P> type) {
        return (effectId, payload) -> post(effectId, type, payload, Map.of("action", "compensate"));
    }

    private <P> void post(String effectId, EffectType<P> type, P payload, Map<String, String> members)
            throws IOException {
        if (url == null) {
            LOG.log(System.Logger.Level.DEBUG, "{0} {1} {2}", members.get("action"), type.name(), effectId);
            return;
        }
        Map<String, Object> message = new TreeMap<>(members);
        message.putAll(Map.of("effect_id", effectId, "type", type.name(), "payload", payload));
        byte[] body = JsonMapper.shared().writeValueAsBytes(message);
        // Unlike HttpClient, this adds no selector or pool threads to the shard.
        HttpURLConnection connection = (HttpURLConnection) url.toURL().openConnection();
        connection.setConnectTimeout(TIMEOUT_MILLIS);
        connection.setReadTimeout(TIMEOUT_MILLIS);
        connection.setInstanceFollowRedirects(false);
        connection.setRequestProperty("Content-Type", "application/json");
        connection.setDoOutput(true);
        try (OutputStream request = connection.getOutputStream()) {
            request.write(body);
        }
        int status = connection.getResponseCode();
        if (status != HttpURLConnection.HTTP_OK) {
            connection.disconnect();
            throw new IOException("POST " + url + " returned status " + status);
        }
        try (InputStream response = connection.getInputStream()) {
            response.transferTo(OutputStream.nullOutputStream());
        }
    }
}
