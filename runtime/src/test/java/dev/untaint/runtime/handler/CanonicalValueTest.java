package dev.untaint.runtime.handler;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.untaint.api.Field;
import dev.untaint.api.ValueType;
import dev.untaint.json.StoredSchema;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Value;
import dev.untaint.runtime.handler.RepeatedOperationTest.AnnotatedListBoard;
import dev.untaint.runtime.handler.RepeatedOperationTest.CollectionBacklog;
import dev.untaint.runtime.handler.RepeatedOperationTest.DefaultBacklog;
import dev.untaint.runtime.handler.RepeatedOperationTest.JobValues;
import dev.untaint.runtime.handler.RepeatedOperationTest.ListBacklog;
import dev.untaint.runtime.handler.RepeatedOperationTest.RankedJob;
import dev.untaint.runtime.handler.RepeatedOperationTest.Row;
import dev.untaint.runtime.handler.RepeatedOperationTest.Seat;
import dev.untaint.runtime.handler.RepeatedOperationTest.SetBacklog;
import dev.untaint.runtime.handler.RepeatedOperationTest.ValueBacklog;
import dev.untaint.runtime.handler.RepeatedOperationTest.ValueBoard;
import dev.untaint.runtime.handler.RepeatedOperationTest.WrapperBoard;
import java.time.ZonedDateTime;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedCollection;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CanonicalValueTest {
    record Title(String html) {
        Title {
            html = html.replace("&", "&amp;");
        }
    }

    record Card(String number) {
        @Override
        public String number() {
            return "****" + number.substring(4);
        }
    }

    record Deadlines(Queue<Long> times) {}

    record Recent(SequencedCollection<String> ids) {}

    record Appointment(
            @JsonFormat(pattern = "yyyy-MM-dd HH:mm:ssXXX") ZonedDateTime time) {}

    record Box<T>(Optional<T> content, Map<Long, T> byId) {}

    record Shelf(Box<Card> box, ValueCodecTest.Name name) {}

    @JsonTypeInfo(use = JsonTypeInfo.Id.DEDUCTION)
    sealed interface Payment {}

    record Cash(long cents) implements Payment {}

    record Points(long count) implements Payment {}

    static final class Member {
        final String name;

        @Nullable List<String> roles = List.of("admin");

        Member(String name) {
            this.name = name;
        }
    }

    @JsonIgnoreProperties("removed")
    record Payee(String name) {}

    record Payouts(List<Payee> pending, Set<Payee> paid) {}

    private static final Field<Payouts> PAYOUTS = Field.json("payouts", Payouts.class);

    @Test
    void storesFieldsWhateverTheirAccessorsAndFormats() {
        assertReadsBack(Card.class, new Card("12345678"));
        assertReadsBack(Appointment.class, new Appointment(ZonedDateTime.parse("2027-01-09T10:00+01:00[Europe/Oslo]")));
        assertThat(readBack(Recent.class, new Recent(new LinkedHashSet<>(List.of("zoe", "ada")))).ids)
                .containsExactly("zoe", "ada");
        var member = new Member("ada");
        member.roles = null;
        assertThat(readBack(Member.class, member)).usingRecursiveComparison().isEqualTo(member);
    }

    @Test
    void storesGenericTypesAndSubtypes() {
        var card = new Card("12345678");
        for (Optional<Card> content : List.of(Optional.of(card), Optional.<Card>empty())) {
            assertReadsBack(
                    Shelf.class,
                    new Shelf(new Box<>(content, Map.of(10L, card, 9L, card)), new ValueCodecTest.Name("a")));
        }
        List<RankedJob> jobs = List.of(new RankedJob(5, 2), new RankedJob(0, 1));
        assertReadsBack(
                AnnotatedListBoard.class,
                new AnnotatedListBoard(List.of(new ListBacklog(jobs), new SetBacklog(Set.copyOf(jobs)))));
        assertReadsBack(ValueBoard.class, new ValueBoard(new ValueBacklog(new JobValues(jobs))));
        assertReadsBack(WrapperBoard.class, new WrapperBoard(new ListBacklog(jobs)));
        assertReadsBack(CollectionBacklog.class, new DefaultBacklog(jobs));
        assertReadsBack(Payment[].class, new Payment[] {new Cash(0), new Points(0)});
    }

    @Test
    void refusesAValueThatChangesWhenItIsRead() {
        assertThatThrownBy(() -> readBack(Title.class, new Title("H&M"))).hasMessageContaining("would not read back");
        assertThatThrownBy(() -> readBack(Deadlines.class, new Deadlines(new PriorityQueue<>(List.of(1L, 5L, 3L)))))
                .hasMessageContaining("priority queue");
    }

    @Test
    void unknownMembersMoveWithTheirObjects() {
        String ada = "{'iban':'A','name':'a','rate':1.10}";
        String bob = "{'extra':{'x':[-0.0]},'flag':true,'name':'b'}";
        String stored = "{'age':1E+3,'paid':[],'pending':[%s,%s],'tax':-0.0,'text':'a','z':true} ";

        assertThat(rewriteValue(
                        stored.formatted(ada, bob),
                        value -> new Payouts(value.pending.subList(1, 2), Set.of(value.pending.getFirst())),
                        null))
                .isEqualTo(createJson(
                        stored.replace("[],'pending':[%s,", "[%s],'pending':[").formatted(ada, bob)));
    }

    @Test
    void refusesAWriteThatMayDropAnUnknownMember() {
        UnaryOperator<Payouts> rename = value -> new Payouts(List.of(new Payee("A")), value.paid);
        for (String stored : List.of(
                "{'paid':[],'pending':[{'iban':'A','name':'a'}]} ",
                "{'paid':[{'iban':'A','name':'a'},{'iban':'B','name':'a'}]} ",
                "{'pending':[],'paid':[],'iban':'A'}")) {
            assertThatThrownBy(() -> rewriteValue(stored, rename, null)).hasMessageContaining("[iban]");
        }
        assertThat(rewriteValue("{'pending':[{'name':'a','removed':1}]} ", rename, null))
                .isEqualTo(createJson("{'pending':[{'name':'A'}]} "));
    }

    @Test
    void onlyARepeatedWriteKeepsTheFormatOfAnEarlierRelease() {
        String legacy = "{'pending':[{'name':null}],'paid':[]}";

        assertThat(rewriteValue(legacy, value -> value, new Op.Put("payouts", Value.ABSENT, createJson(legacy))))
                .isEqualTo(createJson(legacy));
        assertThat(rewriteValue(legacy, _ -> new Payouts(List.of(), Set.of()), createPut(legacy, legacy)))
                .isEqualTo(createJson("{'paid':[],'pending':[]} "));
        assertThat(rewriteValue(legacy, value -> value, null)).isEqualTo(createJson("{'paid':[],'pending':[{}]} "));
    }

    @Test
    void repeatedWriteKeepsAnEarlierReleasesUnknownMemberOnlyIfItHasReadTheSameValue() {
        String before = "{'pending':[{'name':'a','iban':'A'}],'paid':[],'tax':19}";
        String after = "{'pending':[],'paid':[],'tax':19}";
        UnaryOperator<Payouts> clear = _ -> new Payouts(List.of(), Set.of());

        assertThat(rewriteValue(before, clear, createPut(before, after))).isEqualTo(createJson(after));
        assertThatThrownBy(() -> rewriteValue(before.replace("19", "7"), clear, createPut(before, after)))
                .hasMessageContaining("[iban, tax]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'pending':[{'name':'a','iban':null}]}",
                "{'paid':[{'iban':'A','name':'a'},{'iban':'B','name':'a'}]}",
                "{'pending':[{'name':'a','removed':1},{'name':'b','iban':{'x':[-0.0]}}]}"
            })
    void refusesEachWriteOverAnEarlierReleasesUnknownMember(String stored) {
        assertThatThrownBy(() -> rewriteValue(stored, value -> value, null)).hasMessageContaining("members [iban],");
    }

    @Test
    void equalValuesOfTwoVersionsHaveTheSameBytes() {
        assertThat(ValueCodec.encodeVerified(ValueType.json(Row.class), new Row(85)))
                .isEqualTo(ValueCodec.encodeVerified(ValueType.json(Seat.class), new Seat(85, null)));
    }

    private static Op createPut(String before, String after) {
        return new Op.Put("payouts", createJson(before), createJson(after));
    }

    private static Value rewriteValue(String stored, UnaryOperator<Payouts> change, @Nullable Op recordedOp) {
        var fields = new ObservedFields();
        return fields.encodeField(PAYOUTS, change.apply(fields.decodeField(PAYOUTS, createJson(stored))), recordedOp);
    }

    private static <T> void assertReadsBack(Class<T> type, T value) {
        assertThat(readBack(type, value)).isEqualTo(value);
        assertThat(StoredSchema.listEntries(type)).hasSizeGreaterThan(1);
    }

    private static <T> T readBack(Class<T> type, T value) {
        return ValueCodec.decode(ValueType.json(type), ValueCodec.encodeVerified(ValueType.json(type), value), "field");
    }

    private static Value createJson(String text) {
        return new Value.Bytes(text.replace('\'', '"').getBytes(UTF_8));
    }
}
