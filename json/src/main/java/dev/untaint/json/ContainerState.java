package dev.untaint.json;

import java.lang.reflect.Modifier;
import java.text.Collator;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;

/** What a collection or a map has beside its elements, which are all that its JSON has. Thread-safe. */
final class ContainerState {
    private ContainerState() {}

    /** Returns false if every container with the same elements has the state of {@code value}. */
    static boolean hasOwnState(Object value) {
        return (value instanceof Collection || value instanceof Map)
                && (findComparator(value) != null || !StoredKind.isJdkClass(value.getClass()));
    }

    /** Returns whether {@code copy} lacks a comparator whose absence a user of {@code declaredType} would notice. */
    static boolean losesComparator(Object value, Object copy, JavaType declaredType) {
        Comparator<?> comparator = findComparator(value);
        // A subclass's constructor may create an equivalent one, and lambdas have no equals.
        if (comparator == null || (findComparator(copy) != null && copy.getClass() == value.getClass())) {
            return comparator != null && comparator.getClass() != findComparatorClass(copy);
        }
        return comparator.equals(String.CASE_INSENSITIVE_ORDER)
                || comparator instanceof Collator
                || value instanceof PriorityQueue
                || declaredType.isTypeOrSubTypeOf(SequencedCollection.class)
                || declaredType.isTypeOrSubTypeOf(SequencedMap.class);
    }

    /** Returns whether a JDK superclass holds the elements of {@code type}, so that its own fields have other state. */
    static boolean extendsJdkContainer(Class<?> type) {
        Class<?> superclass = type;
        while (!StoredKind.isJdkClass(superclass)) {
            superclass = superclass.getSuperclass();
        }
        return superclass != type && superclass != Object.class && !Modifier.isAbstract(superclass.getModifiers());
    }

    /** Adds the elements one by one, as a reader does. Both must be collections, or both maps. */
    @SuppressWarnings("unchecked")
    static void copyElements(Object value, Object copy) {
        if (value instanceof Map<?, ?> map) {
            map.forEach(((Map<Object, Object>) copy)::put);
        } else {
            ((Collection<?>) value).forEach(((Collection<Object>) copy)::add);
        }
    }

    private static @Nullable Class<?> findComparatorClass(Object container) {
        Comparator<?> comparator = findComparator(container);
        return comparator == null ? null : comparator.getClass();
    }

    /** Returns null for the natural order. */
    private static @Nullable Comparator<?> findComparator(Object container) {
        Comparator<?> comparator = switch (container) {
            case SortedSet<?> set -> set.comparator();
            case SortedMap<?, ?> map -> map.comparator();
            case PriorityQueue<?> queue -> queue.comparator();
            default -> null;
        };
        return Comparator.naturalOrder().equals(comparator) ? null : comparator;
    }
}
