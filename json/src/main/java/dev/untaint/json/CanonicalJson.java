package dev.untaint.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.untaint.api.HandlerFailedException;
import dev.untaint.api.Utf8;
import dev.untaint.json.CanonicalReader.Source;
import dev.untaint.json.CanonicalWriter.Changes;
import dev.untaint.model.record.JsonMarker;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;

/**
 * Encodes field values and operations' arguments, so that their bytes depend only on the values of an object's fields.
 * Members are sorted by name, and null and primitive zero are omitted. An instance remembers the source of each object
 * that it has decoded, and writes an unchanged one back verbatim. Confined to one call or one operation.
 */
public final class CanonicalJson {
    /** A decoded value, with the members that a write over it must keep. */
    public static final class Decoded {
        private final @Nullable Object value;
        private final List<Source> partialSources;
        private final Supplier<Set<String>> droppedNames;

        private Decoded(@Nullable Object value, List<Source> partialSources, Supplier<Set<String>> droppedNames) {
            this.value = value;
            this.partialSources = partialSources;
            this.droppedNames = droppedNames;
        }

        public @Nullable Object getValue() {
            return value;
        }

        /** Returns the stored members that this version lacks. */
        public Set<String> listUnknownNames() {
            Set<String> names = new TreeSet<>(droppedNames.get());
            partialSources.forEach(
                    source -> names.addAll(source.unknownMembers().keySet()));
            return names;
        }
    }

    /**
     * An encoded value.
     *
     * @param lostNames the unknown members of the replaced value that {@code json} may lack; it must then not be stored
     * @param changedEntries the schema entries that the write has used
     */
    public record Encoded(byte[] json, Set<String> lostNames, Set<Long> changedEntries) {
        /** Returns false if the version of {@code type} with {@code recordedSchema} could have written other bytes. */
        public boolean matchesSchema(Class<?> type, List<Long> recordedSchema) {
            return StoredSchema.encodesEqually(type, recordedSchema, changedEntries);
        }
    }

    private static final Pattern UNPAIRED_SURROGATE = Pattern.compile("\\p{Cs}");

    private final IdentityHashMap<Object, Source> sources = new IdentityHashMap<>(2);

    /** Null until a decoded value has had an unknown member. */
    private @Nullable StepChanges stepChanges;

    /** Also reads earlier releases' JSON. Throws {@link JacksonException} or {@link UnstorableValueException}. */
    public Decoded decode(byte[] json, Class<?> type) {
        Decoded decoded = decode(json, type, sources);
        if (stepChanges == null && !decoded.partialSources.isEmpty()) {
            stepChanges = new StepChanges();
        }
        return decoded;
    }

    /** Forgets the earlier steps' writes. They are committed, so no refusal could keep their members. */
    public void beginStep() {
        stepChanges = stepChanges == null ? null : new StepChanges();
    }

    /** Returns the unknown members of {@code deleted} that a copy in this step may lack. */
    public Set<String> recordDeletion(Decoded deleted) {
        return stepChanges == null ? Set.of() : stepChanges.addWrite(new Changes(), deleted.partialSources);
    }

    /** Declares that the step replaces {@code deleted} as a whole, so that it may lose members. */
    public void permitLoss(Decoded deleted) {
        if (stepChanges != null) {
            stepChanges.forgetSources(deleted.partialSources);
        }
    }

    /** An operation's argument keeps no unknown member, so it counts as a copy. Returns those that the step loses. */
    public Set<String> recordArgument(Object argument, Class<?> type) {
        if (stepChanges == null) {
            return Set.of();
        }
        Changes changes = new Changes();
        new CanonicalWriter(Map.of(), changes, false).writeRoot(argument, StoredType.describeRoot(type));
        return stepChanges.addWrite(changes, List.of());
    }

    private static Decoded decode(byte[] json, Class<?> type, @Nullable Map<Object, Source> sources) {
        return JsonMarker.isMarked(json) ? decodeFields(json, type, sources) : decodeUnmarked(json, type, sources);
    }

    /**
     * An earlier release's JSON has the accessors' mapping. An import's may have either, so it is read by its fields if
     * that keeps more of its members.
     */
    private static Decoded decodeUnmarked(byte[] json, Class<?> type, @Nullable Map<Object, Source> sources) {
        if (StoredKind.classifyClass(type) == StoredKind.SCALAR) {
            return new Decoded(JsonCodec.decode(json, type), List.of(), Set::of);
        }
        Decoded byAccessors;
        try {
            // An unknown member has the accessors' mapping, so canonical JSON cannot keep it.
            byAccessors =
                    new Decoded(JsonCodec.decode(json, type), List.of(), () -> LegacyJson.listDroppedNames(json, type));
        } catch (JacksonException failure) {
            return decodeFieldsIfBetter(json, type, sources, 1).orElseThrow(() -> failure);
        }
        int droppedCount = StoredSchema.hasPlainClass(type)
                ? byAccessors.listUnknownNames().size()
                : 0;
        return decodeFieldsIfBetter(json, type, sources, droppedCount).orElse(byAccessors);
    }

    /** Returns nothing unless {@code type}'s fields lack fewer than {@code unknownCount} of the members. */
    private static Optional<Decoded> decodeFieldsIfBetter(
            byte[] json, Class<?> type, @Nullable Map<Object, Source> sources, int unknownCount) {
        if (unknownCount == 0) {
            return Optional.empty();
        }
        try {
            return Optional.of(decodeFields(json, type, sources == null ? new IdentityHashMap<>() : sources))
                    .filter(decoded -> decoded.listUnknownNames().size() < unknownCount);
        } catch (JacksonException | UnstorableValueException _) {
            return Optional.empty();
        }
    }

    private static Decoded decodeFields(byte[] json, Class<?> type, @Nullable Map<Object, Source> sources) {
        String text = JsonCodec.decodeText(json);
        try (JsonParser parser = JsonCodec.MAPPER.createParser(text.toCharArray())) {
            parser.nextToken();
            var reader = new CanonicalReader(sources, text, parser, !JsonMarker.isMarked(json));
            Object value = reader.readValue(StoredType.describeRoot(type));
            if (parser.nextToken() != null) {
                throw new UnstorableValueException("text follows its JSON");
            }
            Set<String> droppedNames = reader.droppedNames;
            return new Decoded(value, reader.partialSources, () -> droppedNames);
        }
    }

    /**
     * Encodes {@code value} for a new write. It throws {@link HandlerFailedException} unless the JSON reads back with
     * the same field values.
     *
     * @param replaced what this instance has decoded from the same field, or null for a blind write
     */
    public Encoded encodeVerified(Object value, Class<?> type, @Nullable Decoded replaced) {
        if (stepChanges == null) {
            return encode(value, type, replaced, null, true);
        }
        Changes changes = new Changes();
        Encoded encoded = encode(value, type, replaced, changes, true);
        return encoded.lostNames.isEmpty()
                ? new Encoded(
                        encoded.json,
                        stepChanges.addWrite(changes, replaced == null ? List.of() : replaced.partialSources),
                        encoded.changedEntries)
                : encoded;
    }

    /** Encodes the result of a repeated operation, which no check may refuse. Only this has changed entries. */
    public Encoded encodeRepeated(Object value, Class<?> type, @Nullable Decoded replaced) {
        return encode(value, type, replaced, new Changes(), false);
    }

    private Encoded encode(
            Object value, Class<?> type, @Nullable Decoded replaced, @Nullable Changes changes, boolean verifies) {
        Source root = replaced == null ? null : sources.get(replaced.value);
        boolean inheritsRoot =
                root != null && root.type() == value.getClass() && sources.putIfAbsent(value, root) == null;
        try {
            StoredType storedType = StoredType.describeRoot(type);
            var writer = new CanonicalWriter(sources, changes, verifies);
            String text = writer.writeRoot(value, storedType);
            byte[] json = encodeText(text, storedType);
            verifyContainers(writer.containers, json, storedType);
            if (verifies && !readsBack(value, storedType, json, writer.differsFromFields() ? null : text)) {
                throw new UnstorableValueException("a constructor or a container changes it");
            }
            return new Encoded(
                    json,
                    replaced == null ? Set.of() : listLostNames(replaced, changes),
                    changes == null ? Set.of() : changes.changedEntries);
        } catch (JacksonException e) {
            throw StoredJson.createFailure(type, JsonFailures.describeWithoutValue(e));
        } catch (UnstorableValueException e) {
            throw StoredJson.createFailure(type, String.valueOf(e.getMessage()));
        } finally {
            if (inheritsRoot) {
                sources.remove(value);
            }
        }
    }

    /** A reader's container may lack a state that the constructor of its record then restores. */
    private static void verifyContainers(List<WrittenContainer> containers, byte[] json, StoredType type) {
        if (containers.isEmpty()) {
            return;
        }
        List<WrittenContainer> lossyContainers = containers.stream()
                .filter(container -> container.findLostState() != null)
                .toList();
        if (!lossyContainers.isEmpty()) {
            var writer = new CanonicalWriter(Map.of(), null, true);
            writer.writeRoot(decode(json, type.rawClass, null).value, type);
            WrittenContainer.requireRestored(lossyContainers, writer.containers);
        }
    }

    /** {@code fieldsJson} is what {@link #writeFields} returns for {@code value}, if that is known. */
    private static boolean readsBack(Object value, StoredType type, byte[] json, @Nullable String fieldsJson) {
        if (type.kind == StoredKind.OBJECT && !type.isPolymorphic && type.getStoredClass().isFlat) {
            return type.getStoredClass().isReconstructible(value);
        }
        return writeFields(decode(json, type.rawClass, null).value, type)
                .equals(fieldsJson == null ? writeFields(value, type) : fieldsJson);
    }

    private static Set<String> listLostNames(Decoded replaced, @Nullable Changes changes) {
        if (changes == null) {
            return replaced.droppedNames.get();
        }
        Set<String> names = new TreeSet<>(replaced.droppedNames.get());
        names.addAll(new StepChanges().addWrite(changes, replaced.partialSources));
        return names;
    }

    private static String writeFields(@Nullable Object value, StoredType type) {
        return new CanonicalWriter(Map.of(), null, false).writeRoot(value, type);
    }

    /** A scalar type has the same JSON in all releases, and so no marker. UTF-8 has no unpaired surrogates. */
    private static byte[] encodeText(String json, StoredType type) {
        String escaped = Utf8.findUnpairedSurrogate(json, 0) < 0
                ? json
                : UNPAIRED_SURROGATE
                        .matcher(json)
                        .replaceAll(match ->
                                "\\\\u%04X".formatted((int) match.group().charAt(0)));
        return (type.kind == StoredKind.SCALAR ? escaped : escaped + JsonMarker.SUFFIX).getBytes(UTF_8);
    }
}
