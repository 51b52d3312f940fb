package dev.untaint.runtime.handler;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.untaint.api.CommandHandler;
import dev.untaint.api.CommandRef;
import dev.untaint.api.Field;
import dev.untaint.api.Operation;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import dev.untaint.api.ValueType;
import dev.untaint.faults.ExpectedFailure;
import dev.untaint.json.EarlierMapping;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.Evaluation;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.step.CallOutput;
import dev.untaint.model.step.Digests;
import dev.untaint.model.step.Execution;
import dev.untaint.model.step.Invocation;
import dev.untaint.model.step.LaterVersionException;
import dev.untaint.model.step.StepResult;
import dev.untaint.shard.repair.CleanValues;
import dev.untaint.transport.NodeEventLoop;
import java.sql.Timestamp;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A service meets JSON that a later version of it has written. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DeploymentTest {
    enum Tier {
        BASIC
    }

    enum Plan {
        BASIC;

        @JsonCreator
        static Plan parseText(String text) {
            return valueOf(text.toUpperCase(Locale.ROOT));
        }
    }

    record Sizes(Set<Integer> values) {}

    record Bids(SortedSet<Integer> values) {}

    record Voucher(int code) {}

    record Vouchers(Set<Voucher> values) {}

    /** The next version of {@link Voucher}, which has another hash. */
    record DatedVoucher(int code, @Nullable Integer year) {}

    record DatedVouchers(Set<DatedVoucher> values) {}

    record Seller(Tier tier, long rate) {}

    @JsonIgnoreProperties("removed")
    record Price(long net) {
        @JsonProperty
        long getGross() {
            return 2 * net;
        }
    }

    private static final CommandRef<Void, Object> RUN = CommandRef.of("shop", "run", Void.class, Object.class);
    private static final QueryRef<Void, Seller> GET_SELLER = QueryRef.of("sellers", "get", Seller.class);
    private static final Field<Seller> SELLER = Field.json("seller", Seller.class);
    private static final Value LATER_SELLER = createJson("{'iban':'NO93','rate':1,'tier':'BASIC'} ");
    private static final Value LEGACY_SELLER = createJson("{'tier':'BASIC','rate':1,'iban':'NO93'}");
    private static final Value RAISED_SELLER = createJson("{'iban':'NO93','rate':2,'tier':'BASIC'} ");
    private static final String GOLD_SELLER = "{\"tier\":\"GOLD\",\"rate\":1}";

    private final NodeEventLoop loop = new NodeEventLoop("test");
    private final NavigableMap<String, Value> fields = new TreeMap<>();

    @AfterEach
    void closeLoop() {
        loop.close();
    }

    @Test
    void keepsAnUnknownMemberOfAValueThatTheCallHasRead() {
        fields.put("seller", LATER_SELLER);
        runStep(createExecution(false, (context, _) -> {
            context.set(SELLER, raiseRate(context.get(SELLER)));
            return null;
        }));
        assertThat(fields).containsEntry("seller", RAISED_SELLER);

        fields.put("seller", LATER_SELLER);
        runStep(createExecution(false, (context, _) -> {
            context.set(SELLER, raiseRate(context.getAll().get(SELLER)));
            return null;
        }));
        assertThat(fields).containsEntry("seller", RAISED_SELLER);
    }

    @Test
    void replacesTheWholeValueAfterADelete() {
        fields.put("seller", LATER_SELLER);

        runStep(createExecution(false, (context, _) -> {
            Seller seller = context.get(SELLER);
            context.delete(SELLER);
            context.set(SELLER, raiseRate(seller));
            return null;
        }));

        assertThat(fields).containsEntry("seller", createJson("{'rate':2,'tier':'BASIC'} "));
    }

    record Sellers(List<Seller> values) {}

    record EarlierAccount(@Nullable String iban, long rate) {}

    record Account(@JsonAlias("iban") String payoutIban) {}

    @Test
    void refusesToMoveACopyWithoutItsUnknownMember() {
        Field<Seller> archive = Field.json("archive", Seller.class);
        var replace = new Operation<Seller, Seller>("replace", SELLER.type(), SELLER.type(), (_, seller) -> seller);
        for (boolean isCopied : List.of(true, false)) {
            fields.put("seller", LATER_SELLER);
            StepResult result = runStep(createExecution(false, (context, _) -> {
                Seller seller = context.get(SELLER);
                context.set(archive, isCopied ? raiseRate(seller) : seller);
                context.delete(SELLER);
                return null;
            }));

            assertThat(result).isInstanceOf(isCopied ? StepResult.Fail.class : StepResult.Return.class);
        }
        assertThat(fields).containsEntry("archive", LATER_SELLER);

        var deleting = new ObservedFields();
        Seller deleted = deleting.decodeField(SELLER, LATER_SELLER);
        deleting.deleteField(SELLER);
        assertThatThrownBy(() -> deleting.encodeField(archive, raiseRate(deleted), null))
                .hasMessageContaining("would drop the members [iban]");

        var observed = new ObservedFields();
        observed.encodeArgument(replace.argumentType(), observed.decodeField(SELLER, LATER_SELLER), null);
        assertThatThrownBy(() -> observed.deleteField(SELLER)).hasMessageContaining("would drop the members [iban]");
    }

    /** Keeping the member and refusing the move would both be right. */
    @Test
    @ExpectedFailure(message = "the input of the callee")
    void losesNoUnknownMemberOfAValueThatMovesToACallee() {
        CommandRef<Seller, Void> archive = CommandRef.of("archive", "store", Seller.class);
        fields.put("seller", LATER_SELLER);

        StepResult result = runStep(createExecution(false, (context, _) -> {
            Seller seller = context.get(SELLER);
            context.delete(SELLER);
            return context.call(archive, "ada", seller);
        }));

        String inputOrError = result instanceof StepResult.Call call
                ? new String(call.targets().getFirst().input(), UTF_8)
                : result.toString();
        assertThat(inputOrError).as("the input of the callee").contains("iban");
    }

    @Test
    void refusesToCopyOneOfTwoEqualObjectsWithoutItsUnknownMember() {
        Field<Sellers> field = Field.json("sellers", Sellers.class);
        fields.put("sellers", createJson("{'values':[{'iban':'NO93','rate':1},{'iban':'NO93','rate':1}]} "));

        StepResult result = runStep(createExecution(false, (context, _) -> {
            List<Seller> sellers = context.get(field).values();
            context.set(field, new Sellers(List.of(raiseRate(sellers.getFirst()), sellers.getLast())));
            return null;
        }));

        assertThat(result).asString().contains("would drop the members [iban]");
    }

    @Test
    void readsWhatARollbackHasWrittenUnderAnAlias() {
        Field<EarlierAccount> field = Field.json("account", EarlierAccount.class);
        fields.put("account", createJson("{'payoutIban':'OLD'} "));

        for (EarlierAccount account :
                List.of(new EarlierAccount(null, 1), new EarlierAccount("NEW", 1), new EarlierAccount("NEW", 2))) {
            runStep(createExecution(false, (context, _) -> {
                var _ = context.get(field);
                context.set(field, account);
                return null;
            }));

            assertThat(ValueCodec.decode(ValueType.json(Account.class), fields.get("account"), "account"))
                    .isEqualTo(new Account(account.iban == null ? "OLD" : "NEW"));
        }
    }

    @Test
    @ExpectedFailure(message = "the cleared member")
    void readsThatARollbackHasClearedAMemberUnderAnAlias() {
        Field<EarlierAccount> field = Field.json("account", EarlierAccount.class);
        fields.put("account", createJson("{'payoutIban':'OLD','iban':'NEW'} "));

        runStep(createExecution(false, (context, _) -> {
            context.set(field, new EarlierAccount(null, context.get(field).rate));
            return null;
        }));

        assertThat(ValueCodec.decode(ValueType.json(Account.class), fields.get("account"), "account"))
                .as("the cleared member")
                .isNotEqualTo(new Account("OLD"));
    }

    @Test
    void upgradeThatMergesTwoMembersReadsTheOneThatSortsLast() {
        Value value = createJson("{'iban':'OBSOLETE','payoutIban':'CURRENT'} ");

        assertThat(ValueCodec.decode(ValueType.json(Account.class), value, "account"))
                .isEqualTo(new Account("CURRENT"));
    }

    @Test
    void keepsAnUnknownMemberInAnOperation() {
        ServiceHost host = createHost(Service.named("shop")
                .operation(new Operation<>("raise", SELLER.type(), ValueType.INT64, (seller, _) -> raiseRate(seller))));

        assertThat(host.applyOperation("raise", LATER_SELLER, new Value.Int(0))).isEqualTo(RAISED_SELLER);
        assertThat(host.reapplyWithSchema("raise", LATER_SELLER, new Value.Int(0), host.getSchema("raise")))
                .isEqualTo(RAISED_SELLER);
        assertThatThrownBy(() -> host.reapplyOperation("raise", LEGACY_SELLER, new Value.Int(0), true))
                .isInstanceOf(LaterVersionException.class)
                .hasMessageContaining("would drop the members [iban]");
        assertThatThrownBy(() -> host.applyOperation("raise", LEGACY_SELLER, new Value.Int(0)))
                .hasMessageContaining("would drop the members [iban]");
    }

    @Test
    void refusesAnOperationsLossyResultUnlessItWasAcknowledged() {
        ServiceHost host = createHost(Service.named("shop")
                .operation(new Operation<>(
                        "touch",
                        ValueType.json(Timestamp.class),
                        ValueType.INT64,
                        (_, nanos) -> Timestamp.from(Instant.ofEpochSecond(0, nanos)))));

        assertThatThrownBy(() -> host.applyOperation("touch", Value.ABSENT, new Value.Int(1)))
                .hasMessageContaining("would not read back");
        assertThat(host.reapplyOperation("touch", Value.ABSENT, new Value.Int(1), true))
                .isInstanceOf(Value.Bytes.class);
    }

    @Test
    void defersOnlyAChildRequestThatCannotParseAnOutput() {
        for (boolean isChild : List.of(true, false)) {
            Execution execution = createExecution(isChild, (context, _) -> context.call(GET_SELLER, "ada"));
            runStep(execution);

            assertThat(runStep(execution, new CallOutput(Outcome.OK, GOLD_SELLER.getBytes(UTF_8))))
                    .isInstanceOf(isChild ? StepResult.Defer.class : StepResult.Fail.class);
            loop.run(execution::abort);
        }
    }

    @Test
    void defersAChildRequestOnAStoredValueOnlyForAnUnknownConstant() {
        fields.put("seller", createJson(GOLD_SELLER));
        Execution execution = createExecution(true, (context, _) -> context.get(SELLER));
        assertThat(runStep(execution)).isInstanceOf(StepResult.Defer.class);
        loop.run(execution::abort);

        fields.put("seller", createJson("{'rate':'text'}"));
        assertThat(runStep(createExecution(true, (context, _) -> context.get(SELLER))))
                .isInstanceOf(StepResult.Fail.class);
    }

    @Test
    void defersAChildRequestThatCatchesTheFailureOfGetAll() {
        fields.put("seller", createJson(GOLD_SELLER));

        StepResult result = runStep(createExecution(true, (context, _) -> {
            try {
                return context.getAll().get(SELLER);
            } catch (RuntimeException e) {
                return "caught";
            }
        }));

        assertThat(result).isInstanceOf(StepResult.Defer.class);
    }

    @Test
    void keepsTheEarlierMappingInACallThatAnEarlierReleaseHasStarted() {
        fields.put("seller", LATER_SELLER);
        fields.put("sizes", createJson("{'values':[2,16]}"));
        ServiceHost host = createHost(Service.named("shop").command(RUN, (context, _) -> {
            context.set(SELLER, context.get(SELLER));
            return context.get(Field.json("sizes", Sizes.class))
                    .values
                    .iterator()
                    .next();
        }));
        RequestInfo child = new RequestInfo(2, 1, "", TraceId.NONE);

        StepResult result = runStep(
                host.createExecution(new Invocation(child, "", "key", "run", new byte[0], Digests.deriveSeed(2, ""))));

        assertThat(((StepResult.Return) result).output()).asString(UTF_8).isEqualTo("16");
        assertThat(fields).containsEntry("seller", LATER_SELLER);
    }

    @Test
    void doesNotFailAChildForGoodWhileTheHeapIsFull() {
        StepResult result = runStep(createExecution(true, (_, _) -> {
            throw new OutOfMemoryError("Java heap space");
        }));

        assertThat(result).isEqualTo(StepResult.Defer.OUT_OF_MEMORY);
    }

    @Test
    void recordsAnHttpResultOnlyIfItReadsBackInItsOrder() {
        SortedSet<Integer> descending = new TreeSet<>(List.of(1, 2)).reversed();

        assertThat(ExchangeEvent.Returned.create(new Sizes(descending))).isInstanceOf(ExchangeEvent.Returned.class);
        assertThat(ExchangeEvent.Returned.create(new Bids(descending))).isInstanceOf(ExchangeEvent.Unrecorded.class);
    }

    @Test
    void neverDropsAnUnknownMemberOfAChangedListElement() {
        Field<Seller[]> sellers = Field.json("sellers", Seller[].class);
        Value stored = createJson("[{'tier':'BASIC','rate':1,'iban':'NO93'}]");
        fields.put("sellers", stored);

        for (boolean isChild : List.of(true, false)) {
            assertThat(runStep(createExecution(isChild, (context, _) -> {
                        context.set(sellers, new Seller[] {raiseRate(context.get(sellers)[0])});
                        return null;
                    })))
                    .isInstanceOf(isChild ? StepResult.Defer.class : StepResult.Fail.class);
        }
        assertThat(fields).containsEntry("sellers", stored);
    }

    @Test
    void repairWaitsWithAnOperationThatWouldDropAMemberOfAListElement() {
        ServiceHost host = createHost(Service.named("shop")
                .operation(new Operation<>("raise", ValueType.json(Seller[].class), ValueType.INT64, (sellers, _) ->
                        new Seller[] {raiseRate(sellers[0])})));

        Evaluation.Result result = evaluateRaise(host, createJson("[{'tier':'BASIC','rate':1,'iban':'NO93'}]"));

        assertThat(result.values()).isEmpty();
        assertThat(result.missingOperation()).contains("operation raise", "[iban]");
        assertThat(evaluateRaise(host, createJson("[{'tier':'BASIC','rate':1}]"))
                        .values())
                .containsExactly(createJson("[{'tier':'BASIC','rate':2}]"));
    }

    @Test
    void repairWaitsWithAnOperationOnAnUnknownEnumConstant() {
        ServiceHost host = createHost(Service.named("shop")
                .operation(new Operation<>("raise", SELLER.type(), ValueType.INT64, (seller, _) -> raiseRate(seller))));

        assertThat(evaluateRaise(host, createJson("{'tier':'PLATINUM','rate':1}"))
                        .missingOperation())
                .contains("operation raise", "enum constant");
    }

    @Test
    void repairWaitsWithAnOperationWhoseArgumentHasAnUnknownMember() {
        assertThat(evaluateReplace(Seller.class, LATER_SELLER).missingOperation())
                .contains("operation replace", "[iban]");
        assertThat(evaluateReplace(Vouchers.class, createJson("{'values':[{'code':1,'year':0}]}"))
                        .missingOperation())
                .contains("[year]");
    }

    @Test
    void repairWaitsWithAnOperationWhoseArgumentHasAnUnknownNullMember() {
        assertThat(evaluateReplace(Price.class, createJson("{'net':2,'gross':4,'removed':1,'note':null}"))
                        .missingOperation())
                .contains("[note]");
    }

    @Test
    void repairRunsAnOperationWhoseArgumentHasOnlyRemovedOrDerivedMembers() {
        assertThat(evaluateReplace(Price.class, createJson("{'net':2,'gross':4,'removed':1}"))
                        .values())
                .containsExactly(createJson("{'net':2,'gross':4}"));
    }

    private <T> Evaluation.Result evaluateReplace(Class<T> type, Value argument) {
        ServiceHost host = createHost(Service.named("shop")
                .operation(new Operation<>("replace", ValueType.json(type), ValueType.json(type), (_, next) -> next)));
        var evaluation = new Evaluation(Value.ABSENT, List.of(new FeedItem.OperationCall("replace", argument)), 0);
        return CleanValues.evaluateAll(host, List.of(evaluation)).getFirst();
    }

    private static Evaluation.Result evaluateRaise(ServiceHost host, Value base) {
        var evaluation = new Evaluation(base, List.of(new FeedItem.OperationCall("raise", new Value.Int(0))), 0);
        return CleanValues.evaluateAll(host, List.of(evaluation)).getFirst();
    }

    @Test
    void repairGivesAnOperationTheOrderThatItFirstHad() {
        ServiceHost host = createHost(Service.named("shop")
                .operation(new Operation<>(
                        "first",
                        ValueType.json(Sizes.class),
                        ValueType.INT64,
                        (sizes, _) -> new Sizes(Set.of(sizes.values.iterator().next())))));
        Value sizes = createJson("{'values':[2,16]}");
        Value argument = new Value.Int(0);

        assertThat(host.applyOperation("first", sizes, argument))
                .isEqualTo(createJson("{'values':[2]} "))
                .isEqualTo(EarlierMapping.runWith(() -> host.applyOperation("first", sizes, argument)))
                .isEqualTo(host.reapplyWithSchema("first", sizes, argument, host.getSchema("first")));
        assertThat(host.reapplyOperation("first", sizes, argument, true)).isEqualTo(createJson("{'values':[2]}"));
        var earlierCall = new FeedItem.OperationCall("first", argument, false, List.of());
        assertThat(CleanValues.evaluateAll(host, List.of(new Evaluation(sizes, List.of(earlierCall), 0)))
                        .getFirst()
                        .values())
                .containsExactly(createJson("{'values':[16]}"));
    }

    @Test
    void repairGivesAnOperationItsOrderAfterItsElementsGainAMember() {
        Value vouchers = createJson("{'values':[{'code':1},{'code':2}]} ");

        assertThat(repeatOperation(
                        DatedVouchers.class, set -> set.values.iterator().next().code, vouchers))
                .isEqualTo(repeatOperation(
                        Vouchers.class, set -> set.values.iterator().next().code, vouchers))
                .containsExactly(new Value.Int(1));
    }

    /** Evaluates an operation whose result is {@code getCode} of its argument. */
    private <A> List<Value> repeatOperation(Class<A> type, ToLongFunction<A> getCode, Value argument) {
        ServiceHost host = createHost(Service.named("shop")
                .operation(new Operation<>(
                        "first",
                        ValueType.INT64,
                        ValueType.json(type),
                        (_, vouchers) -> getCode.applyAsLong(vouchers))));
        var call = new FeedItem.OperationCall("first", argument);
        return CleanValues.evaluateAll(host, List.of(new Evaluation(new Value.Int(0), List.of(call), 0)))
                .getFirst()
                .values();
    }

    @Test
    void childWaitsForAnEnumConstantThatACreatorRefuses() {
        fields.put("plan", createJson("'gold'"));

        assertThat(runStep(createExecution(true, (context, _) -> context.get(Field.json("plan", Plan.class)))))
                .isInstanceOf(StepResult.Defer.class);
    }

    @Test
    void listsARuleThatThrowsAnErrorBesideTheOtherViolations() {
        ServiceHost host = createHost(Service.named("shop")
                .rule("recursive", (_, _) -> {
                    throw new StackOverflowError();
                })
                .rule("broken", (_, _) -> false));

        assertThat(host.findBrokenRules("key", new TreeMap<>()))
                .containsExactlyInAnyOrder("recursive (its evaluation failed: java.lang.StackOverflowError)", "broken");
    }

    private static Seller raiseRate(Seller seller) {
        return new Seller(seller.tier, seller.rate + 1);
    }

    private static Value createJson(String text) {
        return new Value.Bytes(text.replace('\'', '"').getBytes(UTF_8));
    }

    private ServiceHost createHost(Service.Builder service) {
        return new ServiceHost(
                service.build(), loop, new DefaultScheduler(), new ContextTickets(0, loop, null, _ -> null), false);
    }

    private Execution createExecution(boolean isChild, CommandHandler<Void, Object> handler) {
        RequestInfo request = new RequestInfo(2, isChild ? 1 : 0, "", TraceId.NONE);
        return createHost(Service.named("shop").command(RUN, handler))
                .createExecution(new Invocation(request, "", "key", "run", new byte[0], 1));
    }

    private StepResult runStep(Execution execution, CallOutput... outputs) {
        FakeStep step = new FakeStep(fields, List.of(outputs), false, new CompletableFuture<>());
        loop.run(() -> execution.resume(step));
        return step.result().join();
    }
}
