package dev.untaint.json;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A type whose JSON follows from its declaration alone: an int, a long, a boolean, a string, or a record of plain types
 * that has nothing which Jackson would interpret. Immutable.
 */
final class PlainType {
    enum Kind {
        INT,
        LONG,
        BOOLEAN,
        STRING,
        RECORD
    }

    /** A record's component. {@code prefix} is the JSON before its value: a brace or a comma, the name and a colon. */
    record Member(byte[] prefix, PlainType type) {}

    private static final Pattern MEMBER_NAME = Pattern.compile("[a-z][A-Za-z0-9]*");
    private static final Pattern PROPERTY_METHOD_NAME = Pattern.compile("(get|is|set).*");
    private static final int MAX_MEMBER_COUNT = 32;
    private static final Map<Class<?>, Kind> SCALAR_KINDS = Map.of(
            int.class, Kind.INT,
            Integer.class, Kind.INT,
            long.class, Kind.LONG,
            Long.class, Kind.LONG,
            boolean.class, Kind.BOOLEAN,
            Boolean.class, Kind.BOOLEAN,
            String.class, Kind.STRING);

    final Kind kind;
    final Member[] members;
    /** From an array of the components to the record. */
    private final @Nullable MethodHandle constructor;
    /** From the record to an array of its components. */
    private final @Nullable MethodHandle deconstructor;

    private PlainType(
            Kind kind, Member[] members, @Nullable MethodHandle constructor, @Nullable MethodHandle deconstructor) {
        this.kind = kind;
        this.members = members;
        this.constructor = constructor;
        this.deconstructor = deconstructor;
    }

    /** Returns null if {@code type} is not plain. */
    static @Nullable PlainType find(Class<?> type) {
        try {
            return find(type, List.of());
        } catch (ReflectiveOperationException _) {
            return null; // The record's module is not open.
        }
    }

    /** Throws whatever the record's constructor throws. */
    Object createRecord(@Nullable Object[] components) throws Throwable {
        return (Object) Objects.requireNonNull(constructor).invokeExact(components);
    }

    /** Throws whatever the record's accessors throw. */
    @Nullable Object[] getComponents(Object record) throws Throwable {
        return (Object[]) Objects.requireNonNull(deconstructor).invokeExact(record);
    }

    private static @Nullable PlainType find(Class<?> type, List<Class<?>> enclosingTypes)
            throws ReflectiveOperationException {
        Kind scalarKind = SCALAR_KINDS.get(type);
        if (scalarKind != null) {
            return new PlainType(scalarKind, new Member[0], null, null);
        }
        if (!type.isRecord() || enclosingTypes.contains(type) || !hasDefaultMapping(type)) {
            return null;
        }
        List<Class<?>> path = new ArrayList<>(enclosingTypes);
        path.add(type);
        RecordComponent[] components = type.getRecordComponents();
        Member[] members = new Member[components.length];
        for (int index = 0; index < components.length; index++) {
            String name = components[index].getName();
            PlainType memberType = find(components[index].getType(), path);
            if (memberType == null || !MEMBER_NAME.matcher(name).matches()) {
                return null;
            }
            String prefix = (index == 0 ? "{\"" : ",\"") + name + "\":";
            members[index] = new Member(prefix.getBytes(StandardCharsets.US_ASCII), memberType);
        }
        return createRecordType(type, members);
    }

    private static PlainType createRecordType(Class<?> type, Member[] members) throws ReflectiveOperationException {
        MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
        RecordComponent[] components = type.getRecordComponents();
        Class<?>[] parameters =
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
        MethodHandle constructor = lookup.findConstructor(type, MethodType.methodType(void.class, parameters))
                .asType(MethodType.genericMethodType(components.length))
                .asSpreader(Object[].class, components.length);
        MethodHandle[] accessors = new MethodHandle[components.length];
        for (int index = 0; index < components.length; index++) {
            accessors[index] =
                    lookup.unreflect(components[index].getAccessor()).asType(MethodType.genericMethodType(1));
        }
        MethodHandle collector = MethodHandles.identity(Object[].class).asCollector(Object[].class, components.length);
        MethodHandle deconstructor = MethodHandles.permuteArguments(
                MethodHandles.filterArguments(collector, 0, accessors),
                MethodType.methodType(Object[].class, Object.class),
                new int[components.length]);
        return new PlainType(Kind.RECORD, members, constructor, deconstructor);
    }

    /** Jackson interprets annotations, getters and setters, and interfaces such as {@link Iterable}. */
    private static boolean hasDefaultMapping(Class<?> record) {
        int memberCount = record.getRecordComponents().length;
        return memberCount > 0
                && memberCount <= MAX_MEMBER_COUNT
                && hasOnlyPlainDeclarations(record)
                && Arrays.stream(record.getInterfaces())
                        .allMatch(parent -> parent.getInterfaces().length == 0
                                && !parent.getName().startsWith("java.")
                                && !parent.getName().startsWith("tools.jackson.")
                                && hasOnlyPlainDeclarations(parent));
    }

    private static boolean hasOnlyPlainDeclarations(Class<?> type) {
        List<AnnotatedElement> elements = new ArrayList<>(List.of(type.getDeclaredFields()));
        elements.add(type);
        for (Constructor<?> declared : type.getDeclaredConstructors()) {
            elements.add(declared);
            elements.addAll(List.of(declared.getParameters()));
        }
        for (Method method : type.getDeclaredMethods()) {
            if (PROPERTY_METHOD_NAME.matcher(method.getName()).matches()) {
                return false;
            }
            elements.add(method);
        }
        return elements.stream().allMatch(element -> element.getAnnotations().length == 0);
    }
}
