package dev.untaint.model.codec;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.analysis.history.StreamState;
import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.control.coordinator.MetadataSnapshot;
import dev.untaint.control.group.GroupSnapshot;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.store.KeyedEffect;
import dev.untaint.model.store.StoredCall;
import dev.untaint.model.store.StoredEffect;
import dev.untaint.model.store.StoredField;
import dev.untaint.model.store.StoredMarker;
import dev.untaint.protocol.message.Message;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Each line of {@code schema.txt} is a fact on which encoded data depends: a tag, an ordinal, the components of a
 * positional record, or a component of an evolvable one. A compatible change only adds lines.
 */
class SchemaCompatibilityTest {
    private static final Path EXPECTED_FILE = Path.of("src/test/resources/schema.txt");
    private static final Path ACTUAL_FILE = Path.of("target/schema.txt");

    private enum Layout {
        POSITIONAL,
        EVOLVABLE,
        /** Evolvable, and positional in schema version 3. */
        STORED
    }

    private final Set<String> lines = new TreeSet<>();

    @Test
    void keepsEveryLineOfTheGoldenFile() throws ClassNotFoundException, IOException {
        for (Class<?> type : List.of(
                Message.class,
                StreamRecord.class,
                FeedItem.class,
                StreamState.class,
                StoredField.class,
                StoredEffect.Content.class,
                StoredMarker.class,
                StoredCall.class,
                KeyedEffect.Content.class)) {
            describeType(type, Layout.POSITIONAL, Layout.EVOLVABLE);
        }
        for (Class<?> type : List.of(
                Class.forName("dev.untaint.control.group.GroupCommand"),
                MetadataCommand.class,
                GroupSnapshot.class,
                MetadataSnapshot.class)) {
            describeType(type, Layout.POSITIONAL, Layout.STORED);
        }
        Files.write(ACTUAL_FILE, lines);

        assertThat(Files.readAllLines(EXPECTED_FILE))
                .isNotEmpty()
                .filteredOn(line -> !lines.contains(line))
                .as("lines that %s lacks; see 'Changing a format' in docs/development.md", ACTUAL_FILE)
                .isEmpty();
    }

    private void describeType(Type type, Layout outer, Layout evolvable) {
        if (type instanceof ParameterizedType list) {
            describeType(list.getActualTypeArguments()[0], outer, evolvable);
        } else if (type instanceof Class<?> enumeration && enumeration.isEnum()) {
            Object[] constants = enumeration.getEnumConstants();
            for (int ordinal = 0; ordinal < constants.length; ordinal++) {
                lines.add(formatType(type) + " " + ordinal + " = " + constants[ordinal]);
            }
        } else if (type instanceof Class<?> record && record.isRecord()) {
            describeRecord(record, Codecs.getUntyped(record) instanceof EvolvableCodec ? evolvable : outer, evolvable);
        } else if (type instanceof Class<?> sealed && sealed.isSealed()) {
            SealedCodec.collectVariants(sealed).forEach((tag, variant) -> {
                lines.add(formatType(variant) + " has tag " + tag);
                describeRecord(
                        variant,
                        Codecs.getVariantCodec(variant) instanceof EvolvableCodec ? evolvable : outer,
                        evolvable);
            });
        }
    }

    private void describeRecord(Class<?> record, Layout layout, Layout evolvable) {
        if (layout != Layout.POSITIONAL) {
            // This throws if two names have the same field number.
            assertThat(ProtobufTypes.get(record)).isInstanceOf(ProtobufRecord.class);
        }
        if (layout != Layout.EVOLVABLE) {
            lines.add(Arrays.stream(record.getRecordComponents())
                    .filter(component -> layout == Layout.POSITIONAL || !component.isAnnotationPresent(Since.class))
                    .map(SchemaCompatibilityTest::formatComponent)
                    .collect(joining(", ", formatType(record) + "(", ")")));
        }
        for (RecordComponent component : record.getRecordComponents()) {
            if (layout == Layout.EVOLVABLE || component.isAnnotationPresent(Since.class)) {
                lines.add(formatType(record) + " has " + formatComponent(component));
            }
            describeType(component.getGenericType(), layout, evolvable);
        }
    }

    private static String formatComponent(RecordComponent component) {
        return formatType(component.getGenericType())
                + (component.getAnnotatedType().isAnnotationPresent(Nullable.class) ? "? " : " ")
                + ProtobufRecord.getEncodedName(component);
    }

    private static String formatType(Type type) {
        return type.getTypeName().replaceAll("[a-z]+\\.", "").replace('$', '.');
    }
}
