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
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Reads profiles. Every parameter without a default is required, and an unknown one is an error. */
public final class ProfileReader {
    private static final YAMLMapper MAPPER = YAMLMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(
                    DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
                    DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES,
                    DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
            .build();

    private static final Map<String, String> DEFAULTS = Map.of(
            "population.supporting_keys", Integer.toString(Tamberlo.DEFAULT_SUPPORTING_KEY_COUNT),
            "history.generated", "false",
            "history.commands_per_second", "9000",
            "history.later_commands", "0",
            "history.distinct_queries", "16000000",
            "timing.summary_timeout_seconds", "0");

    private ProfileReader() {}

    /**
     * Reads {@code file}.
     *
     * @param overrides YAML values by dotted parameter name, such as {@code traffic.requests_per_second}
     */
    public static Profile read(Path file, Map<String, String> overrides) {
        try (InputStream input = Files.newInputStream(file)) {
            return read(file.toString(), input, overrides);
        } catch (IOException e) {
            throw new InvalidProfileException("cannot read the profile " + file + ": " + e, e);
        }
    }

    /** Reads the copy of {@code profiles/NAME.yaml} that is packaged with this class. */
    public static Profile readPackaged(String name, Map<String, String> overrides) {
        String resource = "/profiles/" + name + ".yaml";
        try (InputStream input = ProfileReader.class.getResourceAsStream(resource)) {
            return read(resource, Objects.requireNonNull(input, resource), overrides);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Profile read(String source, InputStream input, Map<String, String> overrides) {
        try {
            if (!(MAPPER.readTree(input) instanceof ObjectNode root)) {
                throw new InvalidProfileException(source + " is not a YAML mapping");
            }
            DEFAULTS.forEach((name, value) -> {
                if (root.at(createPointer(name)).isMissingNode()) {
                    setParameter(root, name, value);
                }
            });
            overrides.forEach((name, value) -> setParameter(root, name, value));
            return MAPPER.treeToValue(root, Profile.class);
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
