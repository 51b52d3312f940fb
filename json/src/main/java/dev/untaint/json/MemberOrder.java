package dev.untaint.json;

import dev.untaint.json.CanonicalReader.Source;
import dev.untaint.json.StoredClass.Member;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.TreeMap;
import tools.jackson.core.JsonParser;

/**
 * Orders the members of a changed object that has unknown ones. An unknown member may be a later version's name for a
 * known one, and of two names of one member a reader takes the last. So a constructor's default precedes the stored
 * members, and a value that a step has set follows them. All others keep their order, and so the later version's bytes.
 */
final class MemberOrder {
    private MemberOrder() {}

    /** {@code members} has the JSON of each member of {@code value}, with its prefix. Returns them in order. */
    static List<String> orderMembers(
            NavigableMap<String, String> members, Object value, StoredClass storedClass, Source source) {
        Map<String, String> stored = parseMembers(source.storedJson().toString());
        Map<String, String> decoded = parseMembers(Objects.requireNonNull(source.knownJson()));
        SequencedSet<String> names = new LinkedHashSet<>();
        for (String name : (source.isImported() ? new TreeMap<>(stored) : stored).keySet()) {
            Member member = storedClass.membersByName.get(name);
            names.addLast(member == null ? name : member.name());
        }
        for (Member member : storedClass.members) {
            String json = members.get(member.name());
            boolean isStored = names.contains(member.name());
            if (json == null) {
                continue;
            }
            if (json.equals(member.prefix() + decoded.get(member.name()))) {
                if (!isStored) {
                    names.addFirst(member.name());
                }
            } else if (!isStored || storedClass.hasDefault(value, member)) {
                names.addLast(member.name());
            }
        }
        return names.stream().map(members::get).filter(Objects::nonNull).toList();
    }

    /** Returns the JSON of the members' values by name, in the order of {@code json}. */
    private static Map<String, String> parseMembers(String json) {
        Map<String, String> members = new LinkedHashMap<>();
        try (JsonParser parser = JsonCodec.MAPPER.createParser(json.toCharArray())) {
            parser.nextToken();
            for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                parser.nextToken();
                members.put(name, CanonicalReader.readRawValue(parser, json));
            }
        }
        return members;
    }
}
