package dev.untaint.benchmarks.profile;

import dev.untaint.examples.tamberlo.Tamberlo;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Reads profiles. Every parameter without a default is required, and an unknown one is an error. */
public final class ProfileReader {
    private static final YAMLMapper MAPPER = YAMLMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
            .enable(
                    DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
                    DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES,
                    DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
            .build();

    private static final Map<String, String> DEFAULTS = Map.ofEntries(
            Map.entry("cluster.zoned", "false"),
            Map.entry("population.supporting_keys", Integer.toString(Tamberlo.DEFAULT_SUPPORTING_KEY_COUNT)),
            Map.entry("history.generated", "false"),
            Map.entry("history.commands_per_second", "9000"),
            Map.entry("history.later_commands", "0"),
            Map.entry("history.distinct_queries", "16000000"),
            Map.entry("repair.mode", "remove"),
            Map.entry("repair.reconcile_payouts", "true"),
            Map.entry("faults.kill_hot_key_hosts", "false"),
            Map.entry("faults.kill_zone", "''"),
            Map.entry("timing.ramp_seconds", "0"),
            Map.entry("timing.summary_timeout_seconds", "0"));

    private ProfileReader() {}

    /**
     * Reads {@code file}.
     *
     * @param overrides YAML values by dotted parameter name, such as {@code traffic.requests_per_second}
     */
    public static Profile read(Path file, Map<String, String> overrides) {
        return convertTree(file.toString(), addDefaults(readFile(file)), overrides, Profile.class);
    }

    /** Returns whether {@code file} names its application, as only an {@link OrdinaryProfile} does. */
    public static boolean isOrdinary(Path file) {
        return readFile(file).has("application");
    }

    /** Like {@link #read}, for Tamberlo in the ordinary style. */
    public static OrdinaryProfile readOrdinary(Path file, Map<String, String> overrides) {
        return convertTree(file.toString(), readFile(file), overrides, OrdinaryProfile.class);
    }

    private static ObjectNode readFile(Path file) {
        try (InputStream input = Files.newInputStream(file)) {
            return parseTree(file.toString(), input);
        } catch (IOException e) {
            throw new InvalidProfileException("cannot read the profile " + file + ": " + e, e);
        }
    }

    /** Reads the copy of {@code profiles/NAME.yaml} that is packaged with this class. */
    public static Profile readPackaged(String name, Map<String, String> overrides) {
        String resource = "/profiles/" + name + ".yaml";
        try (InputStream input = ProfileReader.class.getResourceAsStream(resource)) {
            return convertTree(
                    resource,
                    addDefaults(parseTree(resource, Objects.requireNonNull(input, resource))),
                    overrides,
                    Profile.class);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static ObjectNode parseTree(String source, InputStream input) {
        try {
            if (MAPPER.readTree(input) instanceof ObjectNode root) {
                return root;
            }
            throw new InvalidProfileException(source + " is not a YAML mapping");
        } catch (JacksonException e) {
            throw new InvalidProfileException(source + ": " + e.getOriginalMessage(), e);
        }
    }

    private static ObjectNode addDefaults(ObjectNode root) {
        DEFAULTS.forEach((name, value) -> {
            if (root.at(createPointer(name)).isMissingNode()) {
                setParameter(root, name, value);
            }
        });
        return root;
    }

    private static <P> P convertTree(String source, ObjectNode root, Map<String, String> overrides, Class<P> type) {
        try {
            overrides.forEach((name, value) -> setParameter(root, name, value));
            return MAPPER.treeToValue(root, type);
        } catch (JacksonException e) {
            String reason = e.getCause() instanceof IllegalArgumentException cause
                    ? cause.getMessage()
                    : e.getOriginalMessage();
            throw new InvalidProfileException(source + ": " + reason, e);
        }
    }

    private static void setParameter(ObjectNode root, String name, String value) {
        JsonPointer pointer = createPointer(name);
        root.withObject(pointer.head()).set(pointer.last().getMatchingProperty(), MAPPER.readTree(value));
    }

    private static JsonPointer createPointer(String name) {
        return JsonPointer.compile("/" + name.replace('.', '/'));
    }
}
