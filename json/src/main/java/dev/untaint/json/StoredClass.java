package dev.untaint.json;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.objenesis.Objenesis;
import org.objenesis.ObjenesisStd;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.introspect.AnnotatedField;

/** The fields of a record or a plain class, which are the members of its canonical JSON. Immutable. */
final class StoredClass {
    /**
     * A stored field.
     *
     * @param prefix the JSON before its value
     * @param index its index in the result of {@link #createZeroValues}
     * @param zeroValue the value of an omitted member: null, an empty optional, or a primitive's 0 or false
     */
    record Member(
            String name,
            String prefix,
            int index,
            AnnotatedField field,
            StoredType type,
            @Nullable Object zeroValue) {}

    private static final Map<JavaType, StoredClass> CLASSES = new ConcurrentHashMap<>();
    private static final Set<Class<?>> FLAT_TYPES =
            Set.of(String.class, long.class, Long.class, int.class, Integer.class, boolean.class, Boolean.class);
    private static final Objenesis OBJENESIS = new ObjenesisStd(false);

    /** Sorted by name. */
    final List<Member> members = new ArrayList<>();

    /** Also has the aliases. */
    final Map<String, Member> membersByName = new HashMap<>();

    /** The names that annotations exclude, which a write may drop. */
    final Set<String> ignoredNames = new HashSet<>();

    /** The fields that refer to an enclosing object, and are not stored. */
    final List<AnnotatedField> backReferences = new ArrayList<>();

    final boolean hasSerializer;
    final boolean isRecord;

    /** A record of only strings, integers and booleans, which only its constructor can change. */
    final boolean isFlat;

    private final Class<?> type;
    private final @Nullable Constructor<?> constructor;
    private final List<String> componentNames;
    private final @Nullable Object[] zeroValues;

    private StoredClass(JavaType javaType) {
        type = javaType.getRawClass();
        isRecord = type.isRecord();
        BeanDescription bean = JsonCodec.MAPPER._serializationContext().introspectBeanDescription(javaType);
        hasSerializer =
                bean.findJsonValueAccessor() != null || bean.getClassInfo().hasAnnotation(JsonSerialize.class);
        ignoredNames.addAll(bean.getIgnoredPropertyNames());
        JsonIgnoreProperties ignored = bean.getClassInfo().getAnnotation(JsonIgnoreProperties.class);
        if (ignored != null) {
            ignoredNames.addAll(List.of(ignored.value()));
        }
        RecordComponent[] components = isRecord ? type.getRecordComponents() : new RecordComponent[0];
        componentNames = Arrays.stream(components).map(RecordComponent::getName).toList();
        Class<?>[] parameterTypes =
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
        bean.getClassInfo().fields().forEach(this::addField);
        zeroValues = isRecord
                ? Arrays.stream(parameterTypes).map(StoredClass::getZeroValue).toArray()
                : members.stream().map(Member::zeroValue).toArray();
        members.sort(Comparator.comparing(Member::name));
        isFlat = isRecord
                && !hasSerializer
                && members.stream()
                        .allMatch(member -> FLAT_TYPES.contains(member.type.rawClass) && !member.type.isPolymorphic);
        constructor = Arrays.stream(type.getDeclaredConstructors())
                .filter(candidate -> Arrays.equals(candidate.getParameterTypes(), parameterTypes))
                .filter(Constructor::trySetAccessible)
                .findFirst()
                .orElse(null);
        if (countFields() > members.size() + backReferences.size() && constructor == null) {
            throw new UnstorableValueException(
                    type.getSimpleName() + " needs a constructor without parameters to initialize its ignored fields");
        }
    }

    static StoredClass describeType(JavaType type) {
        return CLASSES.computeIfAbsent(type, StoredClass::new);
    }

    static String formatPrefix(String name) {
        var prefix = new StringBuilder();
        StoredScalars.appendString(prefix, name);
        return prefix.append(':').toString();
    }

    /** Returns the values of an object without members, by {@link Member#index}. */
    @Nullable Object[] createZeroValues() {
        return zeroValues.clone();
    }

    /** Creates a record from its components, or without {@code arguments} a plain object with unassigned fields. */
    Object createInstance(@Nullable Object... arguments) {
        if (constructor == null) {
            return OBJENESIS.newInstance(type);
        }
        try {
            return constructor.newInstance(arguments);
        } catch (ReflectiveOperationException e) {
            if (e.getCause() instanceof Error error) {
                throw error;
            }
            throw new UnstorableValueException("the constructor of " + type.getSimpleName() + " failed", e);
        }
    }

    /** Requires {@link #isFlat}. Returns whether a reader would construct a record with the fields of {@code value}. */
    boolean isReconstructible(Object value) {
        @Nullable Object[] values = getValues(value);
        Object copy = createInstance(values);
        for (Member member : members) {
            if (!Objects.equals(values[member.index], member.field.getValue(copy))) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether a reader would supply a value for {@code member} if the JSON of {@code value} lacked it. */
    boolean hasDefault(Object value, Member member) {
        if (!isRecord) {
            return false;
        }
        @Nullable Object[] values = getValues(value);
        values[member.index] = member.zeroValue;
        try {
            return !Objects.equals(member.field.getValue(createInstance(values)), member.zeroValue);
        } catch (UnstorableValueException _) {
            return false; // The constructor requires the member.
        }
    }

    private @Nullable Object[] getValues(Object value) {
        @Nullable Object[] values = createZeroValues();
        for (Member member : members) {
            values[member.index] = member.field.getValue(value);
        }
        return values;
    }

    private void addField(AnnotatedField field) {
        JsonProperty property = field.getAnnotation(JsonProperty.class);
        String name = property == null || property.value().isEmpty() ? field.getName() : property.value();
        JsonIgnore ignore = field.getAnnotation(JsonIgnore.class);
        if (field.isTransient() || (ignore != null && ignore.value()) || ignoredNames.contains(name)) {
            ignoredNames.add(name);
            return;
        }
        if (!field.getAnnotated().trySetAccessible()) {
            throw new UnstorableValueException("the field " + field.getFullName() + " is not accessible");
        }
        if (field.hasAnnotation(JsonBackReference.class)) {
            backReferences.add(field);
            return;
        }
        var member = new Member(
                name,
                formatPrefix(name),
                isRecord ? componentNames.indexOf(field.getName()) : members.size(),
                field,
                new StoredType(field.getType(), field, name, true),
                getZeroValue(field.getRawType()));
        members.add(member);
        if (membersByName.put(name, member) != null) {
            throw new UnstorableValueException(type.getSimpleName() + " has two members named " + name);
        }
        JsonAlias alias = field.getAnnotation(JsonAlias.class);
        if (alias != null) {
            List.of(alias.value()).forEach(aliasName -> membersByName.putIfAbsent(aliasName, member));
        }
    }

    /** Refuses a field that hides another, since Jackson lists only one of them. */
    private int countFields() {
        Set<String> names = new HashSet<>();
        for (Class<?> owner = type; owner != null; owner = owner.getSuperclass()) {
            for (Field field : owner.getDeclaredFields()) {
                if (!Modifier.isStatic(field.getModifiers()) && !names.add(field.getName())) {
                    throw new UnstorableValueException(
                            type.getSimpleName() + " has two fields named " + field.getName());
                }
            }
        }
        return names.size();
    }

    private static @Nullable Object getZeroValue(Class<?> type) {
        return type == Optional.class ? Optional.empty() : Array.get(Array.newInstance(type, 1), 0);
    }
}
