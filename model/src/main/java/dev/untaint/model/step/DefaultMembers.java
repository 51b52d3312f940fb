package dev.untaint.model.step;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.untaint.model.record.ExternalRequest;
import dev.untaint.model.record.JsonMarker;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Removes the members with a default value from compact JSON, so that a resumed call equals its record after a
 * deployment has added a member to a type. The results are only compared. Their digests are part of the stored format.
 */
public final class DefaultMembers {
    /** A quote inside a string is escaped, so this matches only members. */
    private static final String NAME = "(\"[^\"\\\\]++\":)";

    private static final String MEMBER = NAME + "(?:null|false|0|0\\.0|\"\"|\\[]|\\{})";

    private static final Pattern ANY_NAME = Pattern.compile(NAME);
    private static final Pattern ANY_MEMBER = Pattern.compile("(?<=[,{])" + MEMBER + "(?=[,}])");
    private static final Pattern LATER_MEMBER = Pattern.compile("," + MEMBER + "(?=[,}])");
    private static final Pattern FIRST_MEMBER = Pattern.compile("\\{" + MEMBER + "(?:,|(?=}))");

    /** Each level of nesting costs one more pass over the text. */
    static final int MAX_SET_DEPTH = 8;

    private DefaultMembers() {}

    public static byte[] removeFrom(byte[] json) {
        return mapText(json, DefaultMembers::removeMembers);
    }

    /**
     * Like {@link #removeFrom}, with each set in the order that it had without those members. A list that happens to be
     * sorted looks like a set, so a record may equal either result.
     */
    public static byte[] removeAndSortSets(byte[] json) {
        return mapText(json, text -> removeMembers(sortSets(text, 0)));
    }

    static byte[] mapText(byte[] json, UnaryOperator<String> mapper) {
        if (json.length == 0 || (json[0] != '{' && json[0] != '[')) {
            return json;
        }
        return mapper.apply(new String(json, ISO_8859_1)).getBytes(ISO_8859_1);
    }

    static String removeMembers(String json) {
        return FIRST_MEMBER.matcher(LATER_MEMBER.matcher(json).replaceAll("")).replaceAll("{");
    }

    /** Returns the names of the members that have a default value, each with its quotes and its colon. */
    static List<String> listNames(byte[] json) {
        return ANY_MEMBER
                .matcher(new String(json, ISO_8859_1))
                .results()
                .map(member -> member.group(1))
                .distinct()
                .toList();
    }

    /** Like {@link #removeFrom}, but only for {@code names}, in the format of {@link #listNames}. */
    static byte[] removeNamed(byte[] json, Set<String> names) {
        return mapText(json, text -> removeMatching(text, member -> names.contains(member.group(1))));
    }

    /** Returns those of the {@link #listNames} of {@code actual} that no member of {@code recorded} has. */
    public static List<String> listAddedNames(byte[] recorded, byte[] actual) {
        String recordedText = new String(recorded, ISO_8859_1);
        return listNames(actual).stream()
                .filter(name -> !recordedText.contains(name))
                .toList();
    }

    /**
     * Returns whether {@code actual} is {@code recorded} with further members, each of which has a default value and
     * one of {@code addedNames}. Any other could be the entry of a map, also a null.
     */
    public static boolean hasOnlyGainedMembers(byte[] recorded, byte[] actual, Set<String> addedNames) {
        Set<String> names = listAddedNames(recorded, actual).stream()
                .filter(addedNames::contains)
                .collect(Collectors.toSet());
        return !names.isEmpty() && Arrays.equals(recorded, removeNamed(actual, names));
    }

    private static String removeMatching(String json, Predicate<MatchResult> filter) {
        String rest = LATER_MEMBER.matcher(json).replaceAll(member -> filter.test(member) ? "" : "$0");
        return FIRST_MEMBER.matcher(rest).replaceAll(member -> filter.test(member) ? "{" : "$0");
    }

    /** A new member has its default in every element, so one of the {@code usedNames} was part of the earlier order. */
    private static String removeNewMembers(String element, Set<String> usedNames) {
        return LATER_MEMBER.matcher(element).replaceAll(member -> usedNames.contains(member.group(1)) ? "$0" : "");
    }

    /**
     * A set is stored in the order of its elements' JSON, which a new member can change. Sorts each array that is in
     * that order again, without the members that can be new.
     */
    private static String sortSets(String json, int depth) {
        if (depth == MAX_SET_DEPTH || !json.contains("[{")) {
            return json;
        }
        int start = findContainerStart(json);
        if (start < 0) {
            return json;
        }
        List<String> entries = listEntries(json, start);
        boolean sorted = json.charAt(start) == '['
                && entries.equals(entries.stream().sorted().toList());
        Stream<String> result = entries.stream().map(entry -> sortSets(entry, depth + 1));
        if (sorted) {
            Set<String> usedNames = ANY_NAME.matcher(removeMembers(json.substring(start)))
                    .results()
                    .map(MatchResult::group)
                    .collect(Collectors.toSet());
            result = result.map(element -> Map.entry(removeNewMembers(element, usedNames), element))
                    .sorted(Map.Entry.comparingByKey())
                    .map(Map.Entry::getValue);
        }
        return joinEntries(result, json, start);
    }

    /** Returns the index of the value in {@code entry}, a member or an element, or -1 unless it is a container. */
    static int findContainerStart(String entry) {
        int start = entry.startsWith("\"") ? findStringEnd(entry, 0) + 2 : 0;
        return start < entry.length() - 1 && (entry.charAt(start) == '[' || entry.charAt(start) == '{') ? start : -1;
    }

    static String joinEntries(Stream<String> entries, String container, int start) {
        return entries.collect(Collectors.joining(
                ",", container.substring(0, start + 1), container.substring(container.length() - 1)));
    }

    static List<String> listEntries(String container, int start) {
        return splitEntries(container.substring(start + 1, container.length() - 1));
    }

    private static List<String> splitEntries(String text) {
        List<String> entries = new ArrayList<>();
        int start = 0;
        int depth = 0;
        int index = 0;
        while (index < text.length()) {
            switch (text.charAt(index)) {
                case '"' -> index = findStringEnd(text, index);
                case '[', '{' -> depth++;
                case ']', '}' -> depth--;
                case ',' -> {
                    if (depth == 0) {
                        entries.add(text.substring(start, index));
                        start = index + 1;
                    }
                }
                default -> {}
            }
            index++;
        }
        entries.add(text.substring(start));
        return entries;
    }

    private static int findStringEnd(String text, int start) {
        int index = start + 1;
        while (index < text.length() && text.charAt(index) != '"') {
            index += text.charAt(index) == '\\' ? 2 : 1;
        }
        return index;
    }

    public static StepResult removeFrom(StepResult result) {
        return mapInputs(result, DefaultMembers::removeFrom);
    }

    public static StepResult mapInputs(StepResult result, UnaryOperator<byte[]> mapper) {
        ExternalRequest request = result.findExternalRequest();
        if (request != null && result instanceof StepResult.Await await) {
            return new StepResult.Await(
                    await.start(),
                    await.opensExchange(),
                    new ExternalRequest(request.service(), mapper.apply(request.body())));
        }
        if (!(result instanceof StepResult.Call(List<CallTarget> targets))) {
            return result;
        }
        return new StepResult.Call(targets.stream()
                .map(call -> new CallTarget(
                        call.service(), call.key(), call.handler(), call.queryHandler(), mapper.apply(call.input())))
                .toList());
    }

    static Op mapJson(Op op, UnaryOperator<byte[]> mapper) {
        return switch (op) {
            case Op.Put put -> new Op.Put(put.field(), mapValue(put.before(), mapper), mapValue(put.after(), mapper));
            case Op.Apply apply ->
                new Op.Apply(
                        apply.field(),
                        mapValue(apply.before(), mapper),
                        apply.operation(),
                        mapValue(apply.argument(), mapper),
                        mapValue(apply.after(), mapper));
            case Op.Send send ->
                new Op.Send(
                        send.childId(),
                        send.service(),
                        send.key(),
                        send.handler(),
                        mapper.apply(send.input()),
                        send.delayMillis());
            case Op.Emit emit ->
                new Op.Emit(emit.effectId(), emit.type(), mapper.apply(emit.payload()), emit.delayMillis());
            case Op.Get _, Op.GetAll _, Op.AtLeast _, Op.DerivedRead _, Op.Add _ -> op;
        };
    }

    private static Value mapValue(Value value, UnaryOperator<byte[]> mapper) {
        // An added member does not reorder a set of canonical JSON.
        return value instanceof Value.Bytes(byte[] json)
                ? new Value.Bytes(JsonMarker.isMarked(json) ? removeFrom(json) : mapper.apply(json))
                : value;
    }
}
