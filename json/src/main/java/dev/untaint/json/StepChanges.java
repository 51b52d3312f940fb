package dev.untaint.json;

import dev.untaint.json.CanonicalReader.Source;
import dev.untaint.json.CanonicalWriter.Changes;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * What some writes have done with the decoded objects that have unknown members. An object that disappears while
 * another of its class is constructed may have been copied. A field can be decoded twice, so objects are counted by
 * their stored JSON. A write costs only its own objects.
 */
final class StepChanges {
    private final Set<Class<?>> constructedClasses = new HashSet<>();
    private final Set<Source> writtenSources = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Set<Source> removedSources = Collections.newSetFromMap(new IdentityHashMap<>());

    /** By stored JSON, how many more objects were removed than written. */
    private final Map<String, Integer> missingCounts = new HashMap<>();

    /** By class and stored JSON, those with a positive count. */
    private final Map<Class<?>, Map<String, Source>> missingSources = new HashMap<>();

    /** Returns the unknown members that the writes may have lost, with one that has replaced {@code removed}. */
    Set<String> addWrite(Changes written, List<Source> removed) {
        constructedClasses.addAll(written.constructedClasses);
        written.writtenSources.stream().filter(writtenSources::add).forEach(source -> addMissingCount(source, -1));
        removed.stream().filter(removedSources::add).forEach(source -> addMissingCount(source, 1));
        Set<String> names = new TreeSet<>();
        for (Class<?> type : constructedClasses) {
            missingSources
                    .getOrDefault(type, Map.of())
                    .values()
                    .forEach(source -> names.addAll(source.unknownMembers().keySet()));
        }
        return names;
    }

    void forgetSources(List<Source> sources) {
        sources.stream().filter(removedSources::remove).forEach(source -> addMissingCount(source, -1));
    }

    private void addMissingCount(Source source, int delta) {
        String json = source.storedJson().toString();
        boolean isMissing = missingCounts.merge(json, delta, Integer::sum) > 0;
        missingSources
                .computeIfAbsent(source.type(), _ -> new HashMap<>())
                .compute(json, (_, _) -> isMissing ? source : null);
    }
}
