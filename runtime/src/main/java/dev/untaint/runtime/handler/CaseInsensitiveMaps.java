package dev.untaint.runtime.handler;

import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Detects maps that ignore the case of their keys. A wrapper, as around HTTP headers, hides the comparator. */
final class CaseInsensitiveMaps {
    private CaseInsensitiveMaps() {}

    static boolean ignoresCase(Map<?, ?> map) {
        Set<?> exactKeys = new HashSet<>(map.keySet());
        return exactKeys.stream()
                .filter(String.class::isInstance)
                .map(String.class::cast)
                .flatMap(key -> Stream.of(key.toLowerCase(Locale.ROOT), key.toUpperCase(Locale.ROOT)))
                .filter(key -> !exactKeys.contains(key))
                .limit(1)
                .anyMatch(key -> containsKey(map, key));
    }

    private static boolean containsKey(Map<?, ?> map, String key) {
        try {
            return map.containsKey(key);
        } catch (RuntimeException _) {
            return false; // A comparator may be defined only for the map's own keys.
        }
    }

    /** Counts such maps in the records, collections and maps of {@code value}, which has no cycle. */
    static int countMaps(@Nullable Object value) {
        return switch (value) {
            case Map<?, ?> map -> (ignoresCase(map) ? 1 : 0) + countMaps(map.values());
            case Collection<?> elements ->
                elements.stream().mapToInt(CaseInsensitiveMaps::countMaps).sum();
            case Record record ->
                Arrays.stream(record.getClass().getRecordComponents())
                        .mapToInt(component -> countMaps(readComponent(record, component.getAccessor())))
                        .sum();
            case null, default -> 0;
        };
    }

    private static @Nullable Object readComponent(Record record, Method accessor) {
        try {
            return accessor.trySetAccessible() ? accessor.invoke(record) : null;
        } catch (ReflectiveOperationException error) {
            throw new IllegalStateException("cannot call " + accessor, error);
        }
    }
}
