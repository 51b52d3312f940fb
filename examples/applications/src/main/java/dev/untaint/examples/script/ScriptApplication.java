package dev.untaint.examples.script;

import static dev.untaint.api.HandlerOption.PUBLIC_IN_DEVELOPMENT;
import static dev.untaint.api.HandlerOption.RESUBMITTABLE;

import dev.untaint.api.Application;
import dev.untaint.api.CommandRef;
import dev.untaint.api.EffectType;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import dev.untaint.examples.EffectEndpoint;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * The services {@code s0}, {@code s1}, ..., each with the handlers {@code command} and {@code query}. Both take
 * {@code {"ops": [...]}} and return {@code {"results": [...]}}, with one result per executed operation.
 */
public final class ScriptApplication implements Application {
    public static final String NAME = "script";

    static final EffectType<JsonNode> EMAIL = new EffectType<>("email", JsonNode.class);
    static final EffectType<JsonNode> RESERVATION = new EffectType<>("reservation", JsonNode.class);

    static CommandRef<JsonNode, JsonNode> getCommand(String service) {
        return CommandRef.of(service, "command", JsonNode.class, JsonNode.class);
    }

    static QueryRef<JsonNode, JsonNode> getQuery(String service) {
        return QueryRef.of(service, "query", JsonNode.class, JsonNode.class);
    }

    @Override
    public String name() {
        return NAME;
    }

    /** Reads the settings {@code service_count} (default 2) and {@code effect_url}. */
    @Override
    public List<Service> services(Map<String, String> settings) {
        List<String> names = IntStream.range(0, Integer.parseInt(settings.getOrDefault("service_count", "2")))
                .mapToObj(index -> "s" + index)
                .toList();
        ScriptParser parser = new ScriptParser(Set.copyOf(names));
        EffectEndpoint endpoint = new EffectEndpoint(settings);
        return names.stream().map(name -> defineService(name, parser, endpoint)).toList();
    }

    private static Service defineService(String name, ScriptParser parser, EffectEndpoint endpoint) {
        return Service.named(name)
                .command(
                        getCommand(name),
                        (context, script) -> ScriptInterpreter.runCommand(context, parser.parseCommand(script)),
                        PUBLIC_IN_DEVELOPMENT,
                        RESUBMITTABLE)
                .query(
                        getQuery(name),
                        (context, script) -> ScriptInterpreter.runQuery(context, parser.parseQuery(script)),
                        PUBLIC_IN_DEVELOPMENT)
                .causalEffect(EMAIL, endpoint.createCausalHandler(EMAIL))
                .causalEffect(
                        RESERVATION, endpoint.createCausalHandler(RESERVATION), endpoint.createCompensator(RESERVATION))
                .build();
    }
}
