package dev.untaint.runtime.handler;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.untaint.api.CommandContext;
import dev.untaint.api.CommandRef;
import dev.untaint.api.EffectType;
import dev.untaint.api.Field;
import dev.untaint.api.HandlerFailedException;
import dev.untaint.api.Operation;
import dev.untaint.api.Service;
import dev.untaint.api.ValueType;
import dev.untaint.faults.ExpectedFailure;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.ResumePoint;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.record.Value;
import dev.untaint.model.replay.CallExecution;
import dev.untaint.model.replay.StopReason;
import dev.untaint.model.step.DeploymentHistory;
import dev.untaint.model.step.Limits;
import dev.untaint.model.topology.LayoutChange;
import dev.untaint.protocol.task.ItemResult;
import dev.untaint.protocol.task.TaskItem;
import dev.untaint.shard.replay.ReplayExecutor;
import dev.untaint.transport.NodeEventLoop;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/** Reruns a call that the release before canonical JSON has recorded. It read the rate 99, which is now 80. */
@Timeout(60)
class ReplayedHandlersTest {
    enum Tier {
        BASIC
    }

    record Totals(long sum, int count) {}

    /** Its JSON lacks a field, which an earlier release accepted. */
    static final class Booking {
        public long cents;
        long fee;

        static Booking create(long cents) {
            var booking = new Booking();
            booking.cents = cents;
            booking.fee = 1;
            return booking;
        }
    }

    private static final Field<Long> RATE = Field.int64("rate");
    private static final Field<Tier> TIER = Field.json("tier", Tier.class);
    private static final Field<Totals> TOTALS = Field.json("totals", Totals.class);
    private static final Operation<Totals, Long> ADD = new Operation<>(
            "add", TOTALS.type(), ValueType.INT64, (totals, amount) -> new Totals(amount, totals == null ? 0 : 1));
    private static final CommandRef<Booking, Void> BOOK = CommandRef.of("ledger", "book", Booking.class);
    private static final CommandRef<Void, Void> PAY = CommandRef.of("ledger", "pay", Void.class);

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {"99|{'sum':99,'count':0}", "0|\"{'sum':80} \""})
    void writeKeepsItsRecordedBytesOnlyIfItsValueIsEqual(long minimum, String expectedJson) throws Exception {
        CallExecution rerun = rerun(
                context -> context.set(TOTALS, new Totals(Math.max(minimum, getRate(context)), 0)),
                new Op.Put("totals", Value.ABSENT, createJson("{'sum':99,'count':0}")));

        assertThat(getLastWrite(rerun).after()).isEqualTo(createJson(expectedJson));
    }

    @Test
    void operationKeepsTheFormatOfItsRecord() throws Exception {
        CallExecution rerun = rerun(
                context -> context.apply(TOTALS, ADD, getRate(context)),
                new Op.Apply(
                        "totals", Value.ABSENT, "add", new Value.Int(99), createJson("{'sum':99,'count':0}"), true));

        assertThat(getLastWrite(rerun))
                .isEqualTo(new Op.Apply(
                        "totals", Value.ABSENT, "add", new Value.Int(80), createJson("{'sum':80,'count':0}"), true));
    }

    @Test
    void operationWhoseMemberHadAnotherTypeStopsTheCall() throws Exception {
        record BoxedTotals(Long sum, int count) {}
        var boxed = new Operation<BoxedTotals, Long>(
                "add", ValueType.json(BoxedTotals.class), ValueType.INT64, (totals, _) -> totals);

        assertThat(rerunRecordedBy(boxed).stopReason()).isEqualTo(StopReason.NOT_REPRODUCIBLE);
        assertThat(getLastWrite(rerunRecordedBy(ADD)).after()).isEqualTo(createJson("{'sum':80} "));
    }

    @Test
    void operationThatHadAFurtherMemberStopsTheCall() throws Exception {
        record TaxedTotals(long sum, int count, long tax) {}
        var taxed = new Operation<TaxedTotals, Long>(
                "add", ValueType.json(TaxedTotals.class), ValueType.INT64, (totals, _) -> totals);

        assertThat(rerunRecordedBy(taxed).stopReason()).isEqualTo(StopReason.NOT_REPRODUCIBLE);
    }

    private static CallExecution rerunRecordedBy(Operation<?, ?> version) throws Exception {
        List<Long> schema = new OperationSchema(version).getEntries();
        return rerun(
                context -> context.apply(TOTALS, ADD, getRate(context)),
                Op.Apply.createNew(
                        "totals", Value.ABSENT, "add", new Value.Int(99), createJson("{'sum':99} "), schema));
    }

    record Labels(Set<String> names) {}

    @ParameterizedTest
    @ValueSource(strings = {"{'names':['b','q']}", "{'names':['q','b']}"})
    void reproducesAnOutputWhoseSetWasRecordedInHashOrder(String recordedJson) throws Exception {
        byte[] recorded = recordedJson.replace('\'', '"').getBytes(UTF_8);
        Service service = Service.named("ledger")
                .command(CommandRef.of("ledger", "pay", Void.class, Labels.class), (context, _) -> {
                    context.set(RATE, Math.min(getRate(context), 0));
                    return new Labels(new HashSet<>(List.of("b", "q")));
                })
                .build();

        CallExecution rerun = rerun(
                service, DeploymentHistory.EMPTY, recorded, new Op.Put("rate", new Value.Int(99), new Value.Int(0)));

        assertThat(rerun.stopReason()).isNull();
        assertThat(Objects.requireNonNull(rerun.output()).body()).isEqualTo(recorded);
    }

    @Test
    void reproducesAnOutputWhoseSetWasRecordedInTheOrderOfAnotherJvm() throws Exception {
        Service service = Service.named("ledger")
                .command(
                        CommandRef.of("ledger", "pay", Void.class, Labels.class),
                        (context, _) -> new Labels(new HashSet<>(getRate(context) > 0 ? List.of("a", "b") : List.of())))
                .build();

        assertThat(rerun(service, DeploymentHistory.EMPTY, "{\"names\":[\"b\",\"a\"]}".getBytes(UTF_8))
                        .stopReason())
                .as("the reason of the stop")
                .isNull();
    }

    record Ranking(SequencedMap<String, Integer> scores, Set<String> tags) {}

    record TypedRanking(
            @JsonTypeInfo(use = JsonTypeInfo.Id.CLASS) Object scores) {}

    static List<Arguments> listReorderedOutputs() {
        String names = "['b','a','c']";
        var sorted = new TreeMap<>(new TreeMap<>(Map.of("a", 1, "b", 2)).reversed());
        var scores = new LinkedHashMap<>(sorted);
        String typeMember = "{'@class':'java.util.TreeMap',";
        Set<String> view = Collections.unmodifiableSet(Set.of("a", "b", "c"));
        return List.of(
                Arguments.of(view, names, true),
                Arguments.of(Map.of("a", 1, "b", 1, "c", 1).keySet(), names, true),
                Arguments.of(Map.of(Locale.GERMAN, List.of(1, 2), Locale.FRENCH, 3), "{'fr':3,'de':[1,2]}", true),
                Arguments.of(Map.of(Locale.GERMAN, List.of(1, 2), Locale.FRENCH, 3), "{'de':[1,2],'fr':3}", true),
                Arguments.of(Map.of(Locale.GERMAN, List.of(1, 2), Locale.FRENCH, 3), "{'de':[2,1],'fr':3}", false),
                Arguments.of(Map.of("a", 1, "b", 2), "{'a':2,'b':1}", false),
                Arguments.of(Set.of("a", "b", "d"), names, false),
                Arguments.of(Set.of("a,b", "c"), "['b,a','c']", false),
                Arguments.of(Map.of("set", view, "list", List.of(1, 2)), "{'set':" + names + ",'list':[1,2]}", true),
                Arguments.of(Map.of("set", view, "list", List.of(1, 2)), "{'set':" + names + ",'list':[2,1]}", false),
                Arguments.of(List.of(view, List.of(1, 2)), "[" + names + ",[1,2]]", true),
                Arguments.of(List.of(view, List.of(1, 2)), "[" + names + ",[2,1]]", false),
                Arguments.of(List.of(view, List.of(1, 2)), "[[1,2]," + names + "]", false),
                Arguments.of(Set.of(List.of(1, 2), List.of(3, 4), List.of(5)), "[[3,4],[1,2],[5]]", true),
                Arguments.of(Set.of(List.of(1, 2), List.of(3, 4), List.of(5)), "[[4,3],[1,2],[5]]", false),
                Arguments.of(Set.of(view, Set.of("d"), Set.of()), "[['d'],[]," + names + "]", true),
                Arguments.of(Set.of(Map.of("set", view)), "[{'set':" + names + "}]", true),
                Arguments.of(Set.of(view, List.of(1, 2)), "[[2,1]," + names + "]", false),
                Arguments.of(new Ranking(scores, view), "{'tags':" + names + ",'scores':{'b':2,'a':1}}", true),
                Arguments.of(new Ranking(scores, view), "{'scores':{'a':1,'b':2},'tags':" + names + "}", false),
                Arguments.of(new TypedRanking(sorted), "{'scores':" + typeMember + "'b':2,'a':1}}", true),
                Arguments.of(new TypedRanking(sorted), "{'scores':" + typeMember + "'a':1,'b':2}}", false),
                Arguments.of(new TreeMap<>(Map.of("a", 1, "b", 2)), "{'b':2,'a':1}", false),
                Arguments.of(Collections.unmodifiableSet(new LinkedHashSet<>(List.of("a", "b", "c"))), names, false),
                Arguments.of(new TreeSet<>(List.of("a", "b", "c")), names, false),
                Arguments.of(List.of("a", "b", "c"), names, false));
    }

    @ParameterizedTest
    @MethodSource("listReorderedOutputs")
    void reproducesAnOutputUpToTheOrderOfItsMembersAndSets(Object output, String recordedJson, boolean isReproduced)
            throws Exception {
        byte[] recorded = recordedJson.replace('\'', '"').getBytes(UTF_8);
        Service service = Service.named("ledger")
                .command(
                        CommandRef.of("ledger", "pay", Void.class, Object.class),
                        (context, _) -> getRate(context) > 0 ? output : List.of())
                .build();

        ItemResult result = runCall(service, DeploymentHistory.EMPTY, recorded, List.of());

        assertThat(result).isInstanceOf(isReproduced ? ItemResult.CallRun.class : ItemResult.NotReplayable.class);
        if (result instanceof ItemResult.CallRun run) {
            assertThat(Objects.requireNonNull(run.execution()).output()).isNotNull();
        }
    }

    static List<Arguments> listOutputsWithACopiedHashOrder() {
        Map<String, Integer> scores = new HashMap<>(Map.of("a", 1, "b", 2));
        return List.of(
                Arguments.of(new Ranking(new LinkedHashMap<>(scores), Set.of()), "{'scores':{'b':2,'a':1},'tags':[]}"),
                Arguments.of(List.of(scores.keySet(), scores.values()), "[['b','a'],[2,1]]"),
                Arguments.of(
                        Set.of(new Labels(scores.keySet()), new Labels(new TreeSet<>(List.of("c", "d")))),
                        "[{'names':['b','a']},{'names':['c','d']}]"));
    }

    /** {@code recordedJson} is what the same code returns in a JVM with the reverse hash order. */
    @ParameterizedTest
    @MethodSource("listOutputsWithACopiedHashOrder")
    @ExpectedFailure(message = "NotReplayable.*NOT_REPRODUCIBLE")
    void reproducesAnOutputWhoseOrderDerivesFromAHashTable(Object output, String recordedJson) throws Exception {
        reproducesAnOutputUpToTheOrderOfItsMembersAndSets(output, recordedJson, true);
    }

    @Test
    void writeWithoutARecordIsCanonical() throws Exception {
        CallExecution rerun = rerun(createCorrectedPath(context -> context.set(TOTALS, new Totals(80, 0))));

        assertThat(getLastWrite(rerun).after()).isEqualTo(createJson("{'sum':80} "));
    }

    @Test
    void valueOfALaterVersionStopsTheCallEvenIfItsHandlerCatchesTheFailure() throws Exception {
        CallExecution rerun = rerun(createCorrectedPath(context -> {
            try {
                context.get(TIER);
            } catch (HandlerFailedException _) {
                context.set(RATE, 0L);
            }
        }));

        assertThat(rerun.stopReason()).isEqualTo(StopReason.NOT_REPRODUCIBLE);
        assertThat(rerun.output()).isNull();
    }

    static List<Consumer<CommandContext>> listUsesOfMissingCode() {
        var removed = new Operation<Long, Long>("removed", ValueType.INT64, ValueType.INT64, (_, amount) -> amount);
        return List.of(
                context -> context.emit(new EffectType<>("removed", Long.class), 1L),
                context -> context.apply(RATE, removed, 1L),
                context -> context.get(Field.int64("tier")));
    }

    @ParameterizedTest
    @MethodSource("listUsesOfMissingCode")
    void missingCodeStopsTheCallInsteadOfFailingIt(Consumer<CommandContext> body) throws Exception {
        CallExecution rerun = rerun(createCorrectedPath(body));

        assertThat(rerun.stopReason()).isEqualTo(StopReason.NOT_REPRODUCIBLE);
        assertThat(rerun.output()).isNull();
    }

    @Test
    void newSendToAServiceWithARetirementOfUnknownTimeStopsItsSender() throws Exception {
        var history = new DeploymentHistory(
                new TreeMap<>(Map.of(0L, "v1")), Long.MAX_VALUE, List.of(new LayoutChange.SetRetired("ledger", true)));
        Service service = createService(createCorrectedPath(context -> context.send(PAY, "other", null)));

        assertThat(rerun(service, DeploymentHistory.EMPTY, null).stopReason()).isNull();
        assertThat(rerun(service, history, null).stopReason()).isEqualTo(StopReason.NOT_REPRODUCIBLE);
    }

    @Test
    @ExpectedFailure(message = "the default version")
    void defaultVersionCoversInjectedCode() {
        assertThat(createService(context -> context.set(RATE, 1L)).version())
                .as("the default version")
                .isNotEqualTo(createService(context -> context.set(RATE, 2L)).version());
    }

    @Test
    void fullHeapIsNotTheCallsOutput() throws Exception {
        CallExecution rerun = rerun(createCorrectedPath(_ -> {
            throw new OutOfMemoryError("injected failure");
        }));

        assertThat(rerun.stopReason()).isEqualTo(StopReason.LIMIT_EXCEEDED);
        assertThat(rerun.output()).isNull();
    }

    @Test
    void sentValueThatIsNowRefusedStopsTheCallInsteadOfFailingIt() throws Exception {
        CallExecution rerun = rerunSendOfBooking();

        assertThat(rerun.stopReason()).isEqualTo(StopReason.NOT_REPRODUCIBLE);
        assertThat(rerun.output()).isNull();
    }

    @Test
    void refusalThatTheOriginalHasCaughtStopsNothing() throws Exception {
        CallExecution rerun = rerun(context -> {
            long rate = getRate(context);
            assertThatThrownBy(() -> context.send(BOOK, "k", Booking.create(rate)))
                    .isInstanceOf(HandlerFailedException.class);
        });

        assertThat(rerun.stopReason()).isNull();
    }

    @Test
    @ExpectedFailure(message = "the reason of the stop")
    void rerunsACallWhoseSentValueIsNowRefused() throws Exception {
        assertThat(rerunSendOfBooking().stopReason())
                .as("the reason of the stop")
                .isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"{'cents':80,'memo':null}", "{'cents':80,'fee':0}"})
    void sendOfAMapKeepsAnEntryThatTheLastReplayLacks(String json) throws Exception {
        Map<?, ?> input = new JsonMapper().readValue(json.replace('\'', '"'), TreeMap.class);

        assertThat(rerunNewSend(CommandRef.of("ledger", "book", Object.class), input))
                .isEqualTo(json);
    }

    @Test
    @ExpectedFailure(message = "the sent input")
    void sendThatTheOriginalLacksKeepsTheBytesOfTheLastReplayAfterItHasGainedAMember() throws Exception {
        record Payment(long cents, int fee) {}

        assertThat(rerunNewSend(CommandRef.of("ledger", "book", Payment.class), new Payment(80, 0)))
                .as("the sent input")
                .isEqualTo("{'cents':80}");
    }

    /** Returns the input of a send that the original lacks, and that the last replay has made with 80 cents. */
    private static <T> String rerunNewSend(CommandRef<T, Void> command, T input) throws Exception {
        CallExecution rerun = rerun(
                createService(createCorrectedPath(context -> context.send(command, "k", input))),
                DeploymentHistory.EMPTY,
                null,
                List.of(new Op.Send(2, "ledger", "k", "book", "{\"cents\":80}".getBytes(UTF_8), 0)));
        return new String(((Op.Send) rerun.steps().getLast().ops().getLast()).input(), UTF_8).replace('"', '\'');
    }

    private static CallExecution rerunSendOfBooking() throws Exception {
        return rerun(
                context -> context.send(BOOK, "k", Booking.create(getRate(context))),
                new Op.Send(2, "ledger", "k", "book", "{\"cents\":99}".getBytes(UTF_8), 0));
    }

    private static Consumer<CommandContext> createCorrectedPath(Consumer<CommandContext> body) {
        return context -> {
            if (getRate(context) == 80) {
                body.accept(context);
            }
        };
    }

    private static long getRate(CommandContext context) {
        return context.getOrDefault(RATE, 0L);
    }

    private static Value createJson(String json) {
        return new Value.Bytes(json.replace('\'', '"').getBytes(UTF_8));
    }

    private static Op.Write getLastWrite(CallExecution execution) {
        return (Op.Write) execution.steps().getLast().ops().getLast();
    }

    private static CallExecution rerun(Consumer<CommandContext> handler, Op... recordedWrites) throws Exception {
        return rerun(createService(handler), DeploymentHistory.EMPTY, null, recordedWrites);
    }

    private static Service createService(Consumer<CommandContext> handler) {
        return Service.named("ledger")
                .operation(ADD)
                .voidCommand(PAY, (context, _) -> handler.accept(context))
                .build();
    }

    private static CallExecution rerun(
            Service service, DeploymentHistory history, byte @Nullable [] recordedOutput, Op... recordedWrites)
            throws Exception {
        return rerun(service, history, recordedOutput, List.of(), recordedWrites);
    }

    private static CallExecution rerun(
            Service service,
            DeploymentHistory history,
            byte @Nullable [] recordedOutput,
            List<Op> baseOps,
            Op... recordedWrites)
            throws Exception {
        ItemResult result = runCall(service, history, recordedOutput, baseOps, recordedWrites);
        assertThat(result).isInstanceOf(ItemResult.CallRun.class);
        return Objects.requireNonNull(((ItemResult.CallRun) result).execution());
    }

    @SuppressWarnings("NullAway") // No handler here calls over HTTP, so the tickets need no network.
    private static ItemResult runCall(
            Service service,
            DeploymentHistory history,
            byte @Nullable [] recordedOutput,
            List<Op> baseOps,
            Op... recordedWrites)
            throws Exception {
        var step = new TaskItem.OriginalStep(
                List.of(),
                Stream.concat(Stream.of(new Op.Get("rate", 1)), Stream.of(recordedWrites))
                        .toList(),
                List.of(new ResumePoint.ObservedField("rate", new Value.Int(99))),
                0,
                1,
                1,
                List.of());
        var call = new TaskItem.RunCall(
                new RequestInfo(1, Ids.NONE, "ada", TraceId.NONE),
                "",
                "ledger",
                "k",
                PAY.name(),
                false,
                new TaskItem.RecordedCall(
                        "null".getBytes(UTF_8), List.of(step), Outcome.OK, recordedOutput, 0, 0, List.of()),
                new TaskItem.Predictions(
                        null,
                        0,
                        new long[0],
                        new long[0],
                        List.of(
                                new TaskItem.PredictedValue(0, "rate", new Value.Int(80), null),
                                new TaskItem.PredictedValue(0, "tier", createJson("'PREMIUM'"), null)),
                        new long[0],
                        List.of(),
                        baseOps,
                        null));
        try (NodeEventLoop loop = new NodeEventLoop("test")) {
            var host = new ServiceHost(
                    service, loop, HandlerScheduler.create(), new ContextTickets(0, loop, null, _ -> null), false);
            CompletableFuture<byte[]> results = new CompletableFuture<>();
            new ReplayExecutor(host, Limits.DEFAULTS, _ -> {}, () -> history)
                    .execute(
                            TaskItem.LIST_CODEC.encode(List.of(TaskItem.CODEC.encode(call))),
                            (content, _) -> results.complete(content));
            ItemResult result = ItemResult.CODEC.decode(
                    TaskItem.LIST_CODEC.decode(results.get()).getFirst());
            return result instanceof ItemResult.OutOfMemory failure ? failure.toStop() : result;
        }
    }
}
