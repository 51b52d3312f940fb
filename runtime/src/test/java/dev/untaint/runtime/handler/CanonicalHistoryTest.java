package dev.untaint.runtime.handler;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.untaint.api.Operation;
import dev.untaint.api.Service;
import dev.untaint.api.ValueType;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.FeedItem.Compensation;
import dev.untaint.model.repair.FeedItem.OperationCall;
import dev.untaint.shard.repair.CleanValues;
import dev.untaint.transport.NodeEventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Compares random histories over four versions of a type, and their repairs, with a model that uses no codec. */
class CanonicalHistoryTest {
    private static final int SEED_COUNT = 1_000;
    private static final List<String> OPERATIONS = List.of("add", "add", "buy", "renumber");
    private static final List<Integer> NUMBERS = List.of(1, 2, 10, 11, 20, 100, 101);

    interface Seat<S> {
        int number();

        S withNumber(int number);
    }

    record Seat1(int number) implements Seat<Seat1> {
        @Override
        public Seat1 withNumber(int number) {
            return new Seat1(number);
        }
    }

    record Seat2(int number, @Nullable String note) implements Seat<Seat2> {
        @Override
        public Seat2 withNumber(int number) {
            return new Seat2(number, note);
        }
    }

    record Seat3(@Nullable String zone, @Nullable String note, int number) implements Seat<Seat3> {
        @Override
        public Seat3 withNumber(int number) {
            return new Seat3(zone, note, number);
        }
    }

    record Seat4(int number, @Nullable String aisle) implements Seat<Seat4> {
        Seat4 {
            aisle = Objects.requireNonNullElse(aisle, "main");
        }

        @Override
        public Seat4 withNumber(int number) {
            return new Seat4(number, aisle);
        }
    }

    record Show1(Set<Seat1> free) {}

    record Show2(Set<Seat2> free) {}

    record Show3(Set<Seat3> free) {}

    record Show4(Set<Seat4> free) {}

    private record Version(
            ServiceHost host, Set<String> textNames, BiFunction<Integer, @Nullable String, Value> encodeSeat) {}

    /** A show, as the members of its seats. */
    private static final class Model {
        private final List<Map<String, String>> seats = new ArrayList<>();

        /** Returns false, and changes nothing, if the operation would drop a member. */
        boolean applyOperation(String name, Version version, int number, @Nullable String text) {
            Map<String, String> seat = new TreeMap<>();
            boolean isUsed =
                    seats.stream().anyMatch(other -> String.valueOf(number).equals(other.get("number")));
            if (name.equals("buy") && !seats.isEmpty()) {
                seats.removeFirst();
                return true;
            } else if (name.equals("renumber") && !seats.isEmpty() && !isUsed) {
                seat.putAll(seats.getFirst());
                seat.remove("number");
                if (!version.textNames.containsAll(seat.keySet())) {
                    return false;
                }
                seats.removeFirst();
            } else if (!name.equals("add") || isUsed) {
                return true;
            } else if (text != null) {
                version.textNames.forEach(member -> seat.put(member, "'" + text + "'"));
            }
            if (version.textNames.contains("aisle")) {
                seat.putIfAbsent("aisle", "'main'");
            }
            seat.put("number", String.valueOf(number));
            seats.add(seat);
            seats.sort(Comparator.comparing(Model::formatSeat));
            return true;
        }

        Value toValue() {
            return new Value.Bytes(seats.stream()
                    .map(Model::formatSeat)
                    .collect(Collectors.joining(",", "{\"free\":[", "]} "))
                    .getBytes(UTF_8));
        }

        private static String formatSeat(Map<String, String> seat) {
            return seat.entrySet().stream()
                    .map(member -> "'" + member.getKey() + "':" + member.getValue())
                    .collect(Collectors.joining(",", "{", "}"))
                    .replace('\'', '"');
        }
    }

    private final NodeEventLoop loop = new NodeEventLoop("test");
    private final List<Version> versions = List.of(
            createVersion(Show1.class, Show1::new, Show1::free, Seat1.class, (number, _) -> new Seat1(number)),
            createVersion(Show2.class, Show2::new, Show2::free, Seat2.class, Seat2::new, "note"),
            createVersion(
                    Show3.class,
                    Show3::new,
                    Show3::free,
                    Seat3.class,
                    (number, text) -> new Seat3(text, text, number),
                    "note",
                    "zone"),
            createVersion(Show4.class, Show4::new, Show4::free, Seat4.class, Seat4::new, "aisle"));

    @AfterEach
    void closeLoop() {
        loop.close();
    }

    @Test
    void addedMembersNeverBlockARepair() {
        assertThat(countRepairs(false, true)).isEqualTo(SEED_COUNT);
    }

    @Test
    void repairAfterAnyDeploymentsHasTheModelsBytesOrIsBlocked() {
        assertThat(countRepairs(true, true)).isBetween(SEED_COUNT / 5, SEED_COUNT - 1);
    }

    @Test
    void detectsARepairThatIgnoresTheRecordedSchema() {
        assertThatThrownBy(() -> countRepairs(true, false)).hasMessageContaining("the repaired value");
    }

    private int countRepairs(boolean hasRollbacks, boolean recordsSchema) {
        int repairCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            try {
                checkHistory(seed, hasRollbacks, recordsSchema);
                repairCount++;
            } catch (CleanValues.EvaluationException e) {
                assertThat(e).hasMessageContaining("of another version");
            }
        }
        return repairCount;
    }

    private void checkHistory(int seed, boolean hasRollbacks, boolean recordsSchema)
            throws CleanValues.EvaluationException {
        var random = new SplittableRandom(seed);
        var model = new Model();
        Value base = model.toValue();
        List<OperationCall> calls = new ArrayList<>();
        int versionIndex = 0;
        for (int index = 0; index < 10; index++) {
            Version version = versions.get(versionIndex);
            String name = OPERATIONS.get(random.nextInt(OPERATIONS.size()));
            int number = NUMBERS.get(random.nextInt(NUMBERS.size()));
            String text = random.nextInt(4) == 0 ? "x" : null;
            Value argument = version.encodeSeat.apply(number, text);
            Value before = model.toValue();
            if (model.applyOperation(name, version, number, text)) {
                assertThat(version.host.applyOperation(name, before, argument))
                        .as("the live value of seed %d", seed)
                        .isEqualTo(model.toValue());
                calls.add(new OperationCall(
                        name,
                        argument,
                        true,
                        recordsSchema ? version.host.getSchema(name) : Op.Apply.UNRECORDED_SCHEMA));
            } else {
                assertThatThrownBy(() -> version.host.applyOperation(name, before, argument))
                        .hasMessageContaining("would drop the members");
            }
            if (random.nextInt(4) == 0) {
                versionIndex = hasRollbacks ? random.nextInt(versions.size()) : Math.min(versionIndex + 1, 2);
            }
        }
        Compensation repaired =
                CleanValues.evaluate(versions.get(versionIndex).host, new Compensation("key", "show", 0, base, calls));
        assertThat(repaired.base()).as("the repaired value of seed %d", seed).isEqualTo(model.toValue());
    }

    private <T, S extends Seat<S>> Version createVersion(
            Class<T> showType,
            Function<Set<S>, T> createShow,
            Function<T, Set<S>> getSeats,
            Class<S> seatType,
            BiFunction<Integer, @Nullable String, S> createSeat,
            String... textNames) {
        Service.Builder service = Service.named("shop");
        for (String name : Set.copyOf(OPERATIONS)) {
            service.operation(new Operation<>(
                    name,
                    ValueType.json(showType),
                    ValueType.json(seatType),
                    (show, seat) ->
                            createShow.apply(changeSeats(name, getSeats.apply(Objects.requireNonNull(show)), seat))));
        }
        return new Version(
                new ServiceHost(
                        service.build(),
                        loop,
                        new DefaultScheduler(),
                        new ContextTickets(0, loop, null, _ -> null),
                        false),
                Set.of(textNames),
                (number, text) -> ValueCodec.encodeVerified(ValueType.json(seatType), createSeat.apply(number, text)));
    }

    private static <S extends Seat<S>> Set<S> changeSeats(String name, Set<S> stored, S seat) {
        var seats = new LinkedHashSet<>(stored);
        boolean isUsed = seats.stream().anyMatch(other -> other.number() == seat.number());
        if (name.equals("add") && !isUsed) {
            seats.add(seat);
        } else if (name.equals("buy") && !seats.isEmpty()) {
            seats.removeFirst();
        } else if (name.equals("renumber") && !seats.isEmpty() && !isUsed) {
            seats.add(seats.removeFirst().withNumber(seat.number()));
        }
        return seats;
    }
}
