package dev.untaint.runtime.handler;

import dev.untaint.api.HandlerFailedException;
import dev.untaint.api.InvalidRequestException;
import dev.untaint.api.UntaintException;
import dev.untaint.json.JsonCodec;
import dev.untaint.model.codec.Tag;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.StepResult;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a handler learns during an {@link HttpExchange}. It is recorded, so the handler can run again without it. */
public sealed interface ExchangeEvent {
    /** The server asks for a call. */
    @Tag(0)
    record Joined(CallTarget target) implements ExchangeEvent {}

    /** The HTTP call has a result of the class {@code className}. */
    @Tag(1)
    record Returned(String className, byte[] json) implements ExchangeEvent {
        private static final String SORTED_MAP = TreeMap.class.getName();
        private static final String CASE_INSENSITIVE_MAP = SORTED_MAP + "(CASE_INSENSITIVE_ORDER)";

        /** Returns {@link Unrecorded} unless {@code result} is plain data whose JSON reads back as an equal value. */
        static ExchangeEvent create(@Nullable Object result) {
            Class<?> type = result == null || result instanceof List || result instanceof Map
                    ? Object.class
                    : result.getClass();
            try {
                byte[] json = isData(type) ? JsonCodec.encodeUnsorted(result) : null;
                String className = getRecordedName(result, type);
                return json != null && isSame(result, json, decodeJson(json, type, className))
                        ? new Returned(className, json)
                        : new Unrecorded(type.getName());
            } catch (RuntimeException error) {
                return new Unrecorded(type.getName());
            }
        }

        /** Throws {@link ClassNotFoundException} unless this version of the service has the class as plain data. */
        @Nullable Object decode(ClassLoader loader) throws ClassNotFoundException {
            Class<?> type = isTreeMap(className) ? Object.class : Class.forName(className, false, loader);
            if (!isData(type)) {
                throw new ClassNotFoundException(className);
            }
            return decodeJson(json, type, className);
        }

        private static String getRecordedName(@Nullable Object result, Class<?> type) {
            return switch (result) {
                case SortedMap<?, ?> map when map.comparator() == null -> SORTED_MAP;
                case Map<?, ?> map when CaseInsensitiveMaps.ignoresCase(map) -> CASE_INSENSITIVE_MAP;
                case null, default -> type.getName();
            };
        }

        private static boolean isTreeMap(String className) {
            return className.equals(SORTED_MAP) || className.equals(CASE_INSENSITIVE_MAP);
        }

        private static @Nullable Object decodeJson(byte[] json, Class<?> type, String className) {
            Object value = JsonCodec.decode(json, type);
            if (!isTreeMap(className) || !(value instanceof Map<?, ?> entries)) {
                return value;
            }
            Map<String, @Nullable Object> map =
                    className.equals(SORTED_MAP) ? new TreeMap<>() : new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
            entries.forEach((key, element) -> map.put((String) key, element));
            return map;
        }

        /** {@code equals} ignores the order of sets and maps, and how a map compares keys. */
        private static boolean isSame(@Nullable Object result, byte[] json, @Nullable Object copy) {
            return Objects.deepEquals(result, copy)
                    && Arrays.equals(json, JsonCodec.encodeUnsorted(copy))
                    && CaseInsensitiveMaps.countMaps(result) == CaseInsensitiveMaps.countMaps(copy);
        }

        private static boolean isData(Class<?> type) {
            return type.isRecord()
                    || type.isEnum()
                    || Number.class.isAssignableFrom(type)
                    || List.of(Object.class, String.class, Boolean.class, byte[].class)
                            .contains(type);
        }
    }

    /** The handler gets an {@link UntaintException}. */
    @Tag(2)
    record Failed(Outcome outcome, String message) implements ExchangeEvent {}

    /** The handler gets a result or an exception of the class {@code className}, which cannot be recorded. */
    @Tag(3)
    record Unrecorded(String className) implements ExchangeEvent {}

    /** The handler gets a {@link HandlerFailedException}. */
    @Tag(4)
    record HandlerFailed(String message) implements ExchangeEvent {}

    /** The handler gets an {@link InvalidRequestException}. */
    @Tag(5)
    record InvalidRequest(String message) implements ExchangeEvent {}

    /** Returns {@link Unrecorded} unless a resumed handler can get an exception of the same class. */
    static ExchangeEvent createFailure(RuntimeException failure) {
        String message = String.valueOf(failure.getMessage());
        return switch (failure) {
            case HandlerFailedException _ -> new HandlerFailed(message);
            case InvalidRequestException _ -> new InvalidRequest(message);
            case UntaintException refusal
            when refusal.getClass() == UntaintException.class ->
                new Failed(Outcomes.toOutcome(refusal.code()), message);
            default -> new Unrecorded(failure.getClass().getName());
        };
    }

    /** The HTTP call of a command with an idempotency key has run no command, since its server was unavailable. */
    @Tag(StepResult.Await.UNAVAILABLE_EVENT_TAG)
    record Unavailable(String message) implements ExchangeEvent {}

    /**
     * The exchange has ended with the encoded {@code event}, which gets a step of its own. The handler's next step
     * can then be repeated. Earlier releases recorded the last event with that step.
     */
    @Tag(7)
    record Completed(byte[] event) implements ExchangeEvent {}
}
