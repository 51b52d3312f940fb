package dev.untaint.runtime.handler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.untaint.faults.ExpectedFailure;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A repair runs operations again that a version with fewer members has recorded. */
class AddedMembersTest extends RepeatedOperationTestBase {
    record Terms(long rate, @Nullable String note, long fee) {}

    record Seat(long number, @Nullable String note) {}

    record Show(Set<Seat> free) {}

    record Row(long number) {}

    record Hall(List<Row> rows, List<Seat> seats) {}

    record Box(long number, boolean vip, @Nullable String note) {}

    record Theater(Map<String, Seat> seats, Set<Box> boxes) {}

    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Aisle(long number, @Nullable String label) {}

    record Stadium(Map<String, Seat> seats, Map<String, Set<Box>> boxes) {}

    record Arena(List<Aisle> aisles, Set<Box> boxes) {}

    record Stock(List<Map<String, Long>> counts, @Nullable String note) {}

    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
    @JsonSubTypes(@JsonSubTypes.Type(value = Card.class, name = "card"))
    sealed interface Payment {}

    record Card(long number, @Nullable String note) implements Payment {}

    record Catalog(List<Map<String, Long>> counts, Show show) {}

    record Season(Map<String, Terms> terms, Show show) {}

    record Gate(
            long number,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String label,

            @Nullable String note) {}

    record Ticket(long price, @JsonUnwrapped Seat seat) {}

    record Bench(long number, @Nullable String note) {}

    record Balcony(Bench bench, Seat seat) {}

    record Festival(List<Show> shows) {}

    record Tour(Set<Seat> free, @Nullable String note) {}

    record Stand(Set<Row> rows, List<Row> queue) {}

    record Circuit(Set<Show> shows) {}

    record Job(@Nullable Integer priority, List<String> stops, long id) {}

    record JobBoard(Set<Job> open) {}

    record Survey(
            @Nullable String a,
            @Nullable String b,
            @Nullable String c,
            @Nullable String d,
            @Nullable String e,
            @Nullable String f,
            long g,
            long h,
            long i,
            long j,
            long k,
            long l) {}

    @Test
    void unchangedResultHasTheRecordedBytesOfEachVersion() {
        String[] results = {"{'rate':85}", "{'rate':85,'note':null}", "{'rate':85,'note':null,'fee':0}"};

        for (String base : List.of("{'rate':80}", "null")) {
            assertThat(evaluateOperations(Terms.class, _ -> new Terms(85, null, 0), base, results))
                    .containsExactly(results);
        }
    }

    @Test
    void keepsAnAddedMemberThatHasAValue() {
        assertThat(evaluateOperations(Terms.class, _ -> new Terms(85, null, 1), "{'rate':80}", "{'rate':85}"))
                .containsExactly("{'rate':85,'note':null,'fee':1}");
    }

    @Test
    void keepsAMapEntryThatTheRecordedResultLacks() {
        assertThat(evaluateOperations(
                        Stock.class, stock -> stock, "{'counts':[{'a':1,'b':0}]}", "{'counts':[{'a':1}]}"))
                .containsExactly("{'counts':[{'a':1,'b':0}]}");
    }

    @Test
    void findsTheShapeOfAnObjectAboveManyMaps() {
        String stock = IntStream.range(0, 100)
                .mapToObj(index -> "{'}\\'" + index + "':0}")
                .collect(Collectors.joining(",", "{'counts':[", "]}"));

        assertThat(evaluateOperations(Stock.class, value -> value, stock, stock))
                .containsExactly(stock);
    }

    @Test
    void eachOperationGetsTheOrderOfTheVersionThatWroteItsInput() {
        String[] results = {
            "{'free':[{'number':11},{'number':12},{'number':13},{'number':1}]}",
            "{'free':[{'number':12},{'number':13},{'number':1}]}",
            "{'free':[{'number':1,'note':null},{'number':13,'note':null}]}",
            "{'free':[{'number':13,'note':null}]}"
        };

        assertThat(evaluateOperations(
                        Show.class,
                        show -> new Show(show.free.stream().skip(1).collect(Collectors.toSet())),
                        "{'free':[{'number':10},{'number':11},{'number':12},{'number':13},{'number':1}]}",
                        results))
                .containsExactly(results);
    }

    @Test
    void keepsTheOrderOfASetThatTheAttackerHasEmptied() {
        String show = "{'free':[{'number':10},{'number':1}]}";

        assertThat(evaluateOperations(Show.class, value -> value, show, "{'free':[]}"))
                .containsExactly(show);
    }

    @Test
    void takesTheShapeOfAnotherClassOnlyIfTheInputLacksTheMemberToo() {
        String present = "{'rows':[{'number':1}],'seats':[{'number':1,'note':null}]}";
        String earlier = "{'rows':[{'number':1}],'seats':[{'number':1}]}";

        assertThat(evaluateOperations(Hall.class, hall -> hall, present, "{'rows':[{'number':1}],'seats':[]}"))
                .containsExactly(present);
        assertThat(evaluateOperations(Hall.class, hall -> hall, earlier, earlier))
                .containsExactly(earlier);
    }

    @Test
    void omitsOnlyTheAddedMemberOfEachOfTwoClasses() {
        for (int seatCount : List.of(1, 100)) {
            String theater = IntStream.range(100, 100 + seatCount)
                    .mapToObj(index -> "'" + index + "':{'number':1}")
                    .collect(Collectors.joining(",", "{'seats':{", "},'boxes':[{'number':1,'vip':false}]}"));
            String present = theater.replace("1}", "1,'note':null}").replace("false}", "false,'note':null}");

            assertThat(evaluateOperations(Theater.class, value -> value, theater, theater, present))
                    .containsExactly(theater, present);
        }
    }

    @Test
    void ignoresARecordedShapeAtAnotherPath() {
        String recorded = "{'aisles':[{'number':1}],'boxes':[]}";
        String clean = "{'aisles':[{'number':1}],'boxes':[{'number':1,'vip':false,'note':null}]}";
        var arena = new Arena(List.of(new Aisle(1, null)), Set.of(new Box(1, false, null)));

        for (String base : List.of(clean, recorded)) {
            assertThat(evaluateOperations(Arena.class, _ -> arena, base, recorded))
                    .containsExactly(clean);
        }
    }

    @Test
    void omitsAnAddedMemberAndKeepsARemovedOneOfAnotherClass() {
        String hall = "{'rows':[{'number':1,'legacy':'x'}],'seats':[{'number':1}]}";

        assertThat(evaluateOperations(Hall.class, value -> value, hall, hall)).containsExactly(hall);
    }

    @Test
    void keepsAnUnknownMemberOfAClassThatHasGainedAnother() {
        String hall = "{'rows':[],'seats':[{'number':1,'legacy':'x'},{'number':2}]}";

        assertThat(evaluateOperations(Hall.class, value -> value, hall, hall).getFirst())
                .contains("'number':1,'legacy':'x'");
    }

    @Test
    void omitsAnAddedMemberOfASubtype() {
        String card = "{'type':'card','number':1}";

        assertThat(evaluateOperations(Payment.class, _ -> new Card(1, null), "null", card))
                .containsExactly(card);
    }

    @Test
    @ExpectedFailure(message = "the result after a rollback")
    void unchangedResultHasTheRecordedBytesOfALaterVersion() {
        String later = "{'number':2,'note':null}";

        assertThat(evaluateOperations(Row.class, _ -> new Row(2), "{'number':1}", later))
                .as("the result after a rollback")
                .containsExactly(later);
    }

    @ParameterizedTest
    @MethodSource("listUnrecognizedResults")
    @ExpectedFailure(message = "the result without the added members")
    <T> void omitsTheAddedMembersOfAnyClass(Class<T> type, T value, String base, String recorded) {
        String result = evaluateOperations(type, _ -> value, base, recorded).getFirst();

        assertThat(removeNullMembers(result)).isEqualTo(removeNullMembers(recorded));
        assertThat(result).as("the result without the added members").isEqualTo(recorded);
    }

    static List<Arguments> listUnrecognizedResults() {
        var seat = new Seat(1, null);
        var show = new Show(Set.of(seat));
        List<String> names = IntStream.range(100, 140).mapToObj(String::valueOf).toList();
        String catalog = names.stream()
                .map(name -> "{'" + name + "':0}")
                .collect(Collectors.joining(",", "{'counts':[", "],'show':{'free':[{'number':1}]}}"));
        List<Map<String, Long>> counts =
                names.stream().map(name -> Map.of(name, 0L)).toList();
        String ticket = "{'price':5,'number':1}";
        String balcony = "{'bench':{'number':1,'note':null},'seat':{'number':1}}";
        String legacySeat = "{'number':1,'legacy':'x'}";
        String festival = "{'shows':[{'free':[{'number':1}],'legacy':'x'}]}";
        return List.of(
                argumentSet("over 32 shapes", Catalog.class, new Catalog(counts, show), catalog, catalog),
                argumentSet("JsonInclude", Gate.class, new Gate(1, null, null), "{'number':1}", "{'number':1}"),
                argumentSet("JsonUnwrapped", Ticket.class, new Ticket(5, seat), ticket, ticket),
                argumentSet(
                        "another class has the same names",
                        Balcony.class,
                        new Balcony(new Bench(1, null), seat),
                        balcony,
                        balcony),
                argumentSet(
                        "another class has the earlier names",
                        Hall.class,
                        new Hall(List.of(), List.of(seat)),
                        "{'rows':[],'seats':[]}",
                        "{'rows':[],'seats':[{'number':1}]}"),
                argumentSet(
                        "over 1,024 subsets",
                        Survey.class,
                        new Survey(null, null, null, null, null, null, 1, 1, 1, 1, 1, 1),
                        "null",
                        "{'g':1,'h':1,'i':1,'j':1,'k':1,'l':1}"),
                argumentSet("the class has lost a member", Seat.class, seat, legacySeat, legacySeat),
                argumentSet(
                        "the list element has lost a member",
                        Festival.class,
                        new Festival(List.of(show)),
                        festival,
                        festival));
    }

    /** One deployment has added {@code note} to both classes, and the recorded result is from after it. */
    @Test
    @ExpectedFailure(message = "the result of an operation after the deployment")
    void keepsAnAddedMemberOfAClassThatALaterRecordedResultLacks() {
        String base = "{'free':[{'number':1}]}";

        String result = evaluateOperations(Tour.class, tour -> tour, base, "{'free':[],'note':null}")
                .getFirst();

        assertThat(removeNullMembers(result)).isEqualTo(base);
        assertThat(result)
                .as("the result of an operation after the deployment")
                .isEqualTo("{'free':[{'number':1,'note':null}],'note':null}");
    }

    /** The input precedes two deployments, and the recorded result is from between them. */
    @Test
    void usesTheRecordedShapeOfAClassAfterManyMapEntries() {
        for (int seatCount : List.of(5, 40)) {
            String base = IntStream.range(100, 100 + seatCount)
                    .mapToObj(index -> "'" + index + "':{'number':1,'note':'x'}")
                    .collect(Collectors.joining(",", "{'seats':{", "},'boxes':{'a':[{'number':1}]}}"));
            String recorded = base.replace("1}]", "1,'vip':false}]");

            assertThat(evaluateOperations(Stadium.class, value -> value, base, recorded))
                    .as("the result after %d map entries", seatCount)
                    .containsExactly(recorded);
        }
    }

    @Test
    void omitsAnAddedMemberAfterMoreThan32Paths() {
        List<String> names = IntStream.range(100, 140).mapToObj(String::valueOf).toList();
        String season = names.stream()
                .map(name -> "'" + name + "':{'rate':85,'note':'x','fee':0}")
                .collect(Collectors.joining(",", "{'terms':{", "},'show':{'free':[{'number':1}]}}"));
        Map<String, Terms> terms = names.stream().collect(Collectors.toMap(name -> name, _ -> new Terms(85, "x", 0)));
        var value = new Season(terms, new Show(Set.of(new Seat(1, null))));

        assertThat(evaluateOperations(Season.class, _ -> value, "null", season)).containsExactly(season);
    }

    @Test
    void omitsAnAddedMemberOfAClassWithTheEarlierNamesOfAnother() {
        String theater = "{'seats':{'a':{'number':1}},'boxes':[{'number':1,'note':'x'}]}";
        String present = "{'seats':{'a':{'number':1,'note':null}},'boxes':[{'number':1,'vip':false,'note':'x'}]}";

        assertThat(evaluateOperations(Theater.class, value -> value, theater, theater, present))
                .containsExactly(theater, present);
    }

    @ParameterizedTest
    @MethodSource("listSetsOfOtherVersions")
    void setWithTheRecordedElementsHasTheRecordedOrder(String seats) {
        String show = "{'free':[" + seats + "]}";

        assertThat(evaluateOperations(Show.class, value -> value, show, show)).containsExactly(show);
    }

    static List<Arguments> listSetsOfOtherVersions() {
        return List.of(
                argumentSet("temporary rollback", "{'number':10,'note':null},{'number':1,'note':'],\\''}"),
                argumentSet(
                        "removed first member", "{'code':1,'number':3,'note':null},{'code':2,'number':2,'note':null}"),
                argumentSet(
                        "rollback and removed member",
                        "{'number':10,'note':null,'code':1},{'number':1,'note':null,'code':2}"));
    }

    @Test
    void keepsTheRecordedOrderAfterTheLastMemberWasRemoved() {
        String stand = "{'rows':[{'number':1,'legacy':'x'},{'number':10,'legacy':'x'}],'queue':[]}";

        assertThat(evaluateOperations(Stand.class, value -> value, stand, stand))
                .containsExactly(stand);
    }

    @Test
    @ExpectedFailure(message = "the order of a later version")
    void restoresTheOrderOfALaterVersionInASetButNotInAList() {
        String base = "{'rows':[{'number':10},{'number':1}],'queue':[{'number':3},{'number':2}]}";
        String recorded =
                "{'rows':[{'number':1,'note':null},{'number':10,'note':null}],'queue':[{'number':2},{'number':3}]}";

        assertThat(evaluateOperations(Stand.class, value -> value, base, recorded))
                .as("the order of a later version")
                .containsExactly("{'rows':[{'number':1},{'number':10}],'queue':[{'number':3},{'number':2}]}");
    }

    @Test
    void restoresTheRecordedOrderOfASetButNotOfAList() {
        String rows = "{'rows':[{'number':1,'legacy':'x'},{'number':10,'legacy':'x'}],";
        String clean = rows + "'queue':[{'number':3},{'number':2}]}";
        String recorded = rows + "'queue':[{'number':2},{'number':3}]}";

        assertThat(evaluateOperations(Stand.class, value -> value, clean, recorded))
                .containsExactly(clean);
    }

    @Test
    @ExpectedFailure(message = "the order of the outer set")
    void restoresTheOrderOfNestedSets() {
        String circuit = "{'shows':[{'free':[{'number':100#},{'number':1#}]},{'free':[{'number':10#},{'number':1#}]}]}"
                .replace("#", ",'note':null");

        assertThat(evaluateOperations(Circuit.class, value -> value, circuit, circuit))
                .as("the order of the outer set")
                .containsExactly(circuit);
    }

    @ParameterizedTest
    @MethodSource("listForgedJobs")
    void doesNotRestoreTheOrderThatAForgedElementCaused(String cleanText, String otherText, String forgedText) {
        String job = "{'priority':null,'stops':['c','a'],'id':1}";
        String other = job.replace(cleanText, otherText).replace("'id':1", "'id':2");
        String clean = "{'open':[" + other + "," + job + "]}";
        String recorded = "{'open':[" + job.replace(cleanText, forgedText) + "," + other + "]}";

        assertThat(evaluateOperations(JobBoard.class, value -> value, clean, recorded))
                .containsExactly(clean);
    }

    static List<Arguments> listForgedJobs() {
        return List.of(
                argumentSet("0 instead of null", "null", "5", "0"),
                argumentSet("reversed list", "'c','a'", "'b'", "'a','c'"));
    }

    @Test
    void ignoresARecordedResultThatIsNotJson() {
        String show = "{'free':[{'number':1,'note':'\\''},{'number':2,'note':null}]}";
        Stream<String> prefixes = IntStream.range(0, show.length()).mapToObj(length -> show.substring(0, length));

        assertThat(Stream.concat(prefixes, Stream.of("[".repeat(100_000), "[}]", "{]}", "{,:}", "[,,]")))
                .allSatisfy(recorded -> assertThat(evaluateOperations(Show.class, value -> value, show, recorded))
                        .containsExactly(show));
    }

    /** The attacker has added seat 2, and the operation ran during a rollback to a version without {@code note}. */
    @Test
    @ExpectedFailure(message = "the order of a set that the repair changes")
    void setWithOtherElementsHasTheOrderOfATemporaryRollback() {
        String clean = "{'free':[{'number':10,'note':null},{'number':1,'note':null}]}";
        String recorded = clean.replace("]", ",{'number':2,'note':null}]");

        assertThat(evaluateOperations(Show.class, value -> value, clean, recorded))
                .as("the order of a set that the repair changes")
                .containsExactly(clean);
    }

    @Test
    @ExpectedFailure(message = "the order of a set that the repair changes")
    void setWithOtherElementsHasTheOrderOfAVersionWithARemovedMember() {
        String clean = "{'rows':[{'number':1,'legacy':'x'},{'number':10,'legacy':'x'}],'queue':[]}";
        String recorded = clean.replace("}]", "},{'number':2,'legacy':'x'}]");

        assertThat(evaluateOperations(Stand.class, value -> value, clean, recorded))
                .as("the order of a set that the repair changes")
                .containsExactly(clean);
    }

    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
    @JsonSubTypes({
        @JsonSubTypes.Type(value = JobSet.class, name = "set"),
        @JsonSubTypes.Type(value = TeamSets.class, name = "sets"),
        @JsonSubTypes.Type(value = TeamArrays.class, name = "arrays"),
        @JsonSubTypes.Type(value = JobList.class, name = "list")
    })
    sealed interface JobQueue {}

    record RankedJob(long priority, long id) {}

    record JobSet(Set<RankedJob> jobs) implements JobQueue {}

    record JobList(List<RankedJob> jobs) implements JobQueue {}

    record TeamSets(Map<String, Set<RankedJob>> teams, Set<Row> rows) implements JobQueue {}

    record TeamArrays(Optional<Map<String, RankedJob[]>> teams, Set<Seat> rows) implements JobQueue {}

    record Schedule(List<JobQueue> queues) {}

    @Test
    void doesNotGiveASetTheOrderOfAForgedList() {
        String clean = "{'type':'set','jobs':[{'priority':1,'id':2},{'priority':5,'id':1}]}";
        String recorded = "{'type':'list','jobs':[{'priority':5,'id':1},{'priority':1,'id':2}]}";
        assertThat(evaluateOperations(JobQueue.class, value -> value, clean, clean))
                .containsExactly(clean);

        assertThat(evaluateOperations(JobQueue.class, value -> value, clean, recorded))
                .as("the order of the clean set")
                .containsExactly(clean);
    }

    @Test
    void restoresOnlyTheOrderOfANestedSetThatIsASetInEachSubtype() {
        String rows = "]},'rows':[{'number':1,'legacy':'x'},{'number':10,'legacy':'x'}]}]}";
        String clean = "{'queues':[{'type':'sets','teams':{'é':[{'priority':1,'id':2},{'priority':5,'id':1}" + rows;
        String recorded =
                "{'queues':[{'type':'arrays','teams':{'é':[{'priority':5,'id':1},{'priority':1,'id':2}" + rows;

        assertThat(evaluateOperations(Schedule.class, value -> value, clean, recorded))
                .containsExactly(clean);
    }

    @Test
    @ExpectedFailure(message = "the order of the earlier version")
    void restoresTheOrderOfASetThatIsAListInAnotherSubtype() {
        String queue = "{'type':'set','jobs':[{'code':1,'priority':5,'id':1},{'code':2,'priority':1,'id':2}]}";

        assertThat(evaluateOperations(JobQueue.class, value -> value, queue, queue))
                .as("the order of the earlier version")
                .containsExactly(queue);
    }

    private static String removeNullMembers(String json) {
        return json.replaceAll(",'[a-z]+':null|'[a-z]+':null,", "");
    }
}
