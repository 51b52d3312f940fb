package dev.untaint.runtime.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonSerialize;

class UnknownMembersTest {
    @JsonIgnoreProperties(value = "x", ignoreUnknown = true)
    record Line(int count) {}

    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Cart(
            @JsonAlias("user") String owner, Line first, List<Line> lines, Set<Line> saved, Map<String, Line> byName) {}

    record Payout(String payee) {}

    record Labelled(String payee, Map<String, String> labels) {}

    record Ledger(Set<Labelled> entries) {}

    record Discount(double rate) {}

    record Trip(List<String> stops) {}

    record Batch(List<Payout> payouts) {}

    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Parcel(long id, String pickupCode, String trackingCode) {}

    record Event(long id, String text) {}

    record Depot(long id, List<Parcel> open, List<Parcel> shipped, List<Event> events) {}

    @Test
    void reportsAMemberOfAMovedObjectWhoseTypeOmitsNulls() {
        assertThat(listLostNames(new Depot(1, List.of(), List.of(new Parcel(7, null, "T")), List.of())))
                .containsExactly("tax");
    }

    @Test
    void acceptsARemovalBesideANewObjectOfAnotherTypeWithACommonName() {
        assertThat(listLostNames(new Depot(1, List.of(), List.of(), List.of(new Event(7, "cancelled")))))
                .isEmpty();
    }

    record Invoice(
            @JsonSerialize(using = PlainDecimalSerializer.class)
            BigDecimal total,

            List<Line> lines) {}

    static final class PlainDecimalSerializer extends ValueSerializer<BigDecimal> {
        @Override
        public void serialize(BigDecimal value, JsonGenerator generator, SerializationContext context) {
            generator.writeNumber(value.toPlainString());
        }
    }

    @Test
    void keepsMembersAfterARemovalIfASerializerWritesANumbersText() {
        byte[] json = UnknownMembers.copy(
                encodeJson("{'total':1.5,'lines':[{'count':1}],'tax':19}"),
                encodeJson("{'total':1.5,'lines':[]}"),
                Invoice.class,
                names -> fail("lost %s", names));

        assertThat(json).isEqualTo(encodeJson("{'total':1.5,'lines':[],'tax':19}"));
    }

    private static List<String> listLostNames(Depot written) {
        byte[] stored = """
                {"id":1,"open":[{"id":7,"pickupCode":"P","tax":19}],"shipped":[],"events":[]}""".getBytes(UTF_8);
        List<String> names = new ArrayList<>();
        UnknownMembers.copy(stored, StoredJson.encode(written, Depot.class), Depot.class, names::addAll);
        return names;
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {'owner':'a','tip':1.10}                  | {'owner':'b'}            | {'owner':'b','tip':1.10}
            {'first':{'count':1,'gift':true}}         | {'first':{'count':2}}    | {'first':{'count':2,'gift':true}}
            {'first':{'count':1,'gift':true}}         | {}                       | {}
            {'owner':'a'}                             | {}                       | {}
            {'user':'a','tip':1}                      | {}                       | {'tip':1}
            {'byName':{'a':{'count':1,'x':1},'b':{}}} | {'byName':{'a':{'count':2}}} \
                | {'byName':{'a':{'count':2,'x':1}}}
            {'lines':[{'count':1,'x':1},{'count':2,'x':2}]} | {'lines':[{'count':2},{'count':3}]} \
                | {'lines':[{'count':2,'x':2},{'count':3}]}
            {'lines':[{'count':1,'x':1},{'count':2,'x':2}]} | {'lines':[{'count':1},{'count':5}]} \
                | {'lines':[{'count':1,'x':1},{'count':5}]}
            {'saved':[{'a':1,'count':2},{'a':2,'count':1}]} | {'saved':[{'count':1}]} | {'saved':[{'a':2,'count':1}]}
            {'a':1,'owner':'a','p':2,'first':{'count':1}} | {'owner':'b','first':{'count':1}} \
                | {'a':1,'owner':'b','p':2,'first':{'count':1}}
            {'saved':[{'a':1,'count':1},{'a':2,'count':1}]} | {'owner':'b','saved':[{'count':1}]} \
                | {'owner':'b','saved':[{'a':1,'count':1},{'a':2,'count':1}]}
            [1]                                       | {'owner':'b'}            | {'owner':'b'}
            """)
    void copiesOnlyTheMembersThatTheTypeLacks(String stored, String written, String expected) {
        byte[] json = UnknownMembers.copy(
                encodeJson(stored), encodeJson(written), Cart.class, names -> fail("lost %s", names));

        assertThat(new String(json, UTF_8)).isEqualTo(expected.replace('\'', '"'));
    }

    @Test
    void reportsTheMembersOfAChangedElementButNotOfARemovedOne() {
        byte[] stored = encodeJson("{'payouts':[{'payee':'ada','iban':'A'},{'payee':'bob','iban':'B'}]}");
        List<Set<String>> losses = new ArrayList<>();

        UnknownMembers.copy(stored, encodeJson("{'payouts':[{'payee':'bob'}]}"), Batch.class, losses::add);
        assertThat(losses).isEmpty();

        byte[] changed = encodeJson("{'payouts':[{'payee':'BOB'}]}");
        assertThat(UnknownMembers.copy(stored, changed, Batch.class, losses::add))
                .isEqualTo(changed);
        assertThat(losses).containsExactly(Set.of("iban"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {'lines':[{'count':1,'y':1}]}                   | {'lines':[{'count':2}]} | [[y]]
            {'lines':[{'count':1,'x':1}],'tip':1}           | {'lines':[{'count':2}]} | []
            {'lines':[{'count':1,'y':1},{'count':1,'y':2}]} | {'lines':[{'count':1}]} | [[y]]
            {'lines':[{'count':1,'y':1},{'count':1,'y':1}]} | {'lines':[{'count':1}]} | []
            """)
    void reportsEachLossThatNoAnnotationNames(String stored, String written, String expected) {
        List<Set<String>> losses = new ArrayList<>();

        UnknownMembers.copy(encodeJson(stored), encodeJson(written), Cart.class, losses::add);

        assertThat(losses).hasToString(expected);
    }

    private static byte[] encodeJson(String text) {
        return text.replace('\'', '"').getBytes(UTF_8);
    }

    @Test
    void reorderedElementsWithOtherMapKeysKeepTheirOwnMembers() {
        String ada = "'payee':'ada','labels':{'order':'1'}}";
        String bob = "'payee':'bob','labels':{'refund':'2'}}";

        byte[] json = UnknownMembers.copy(
                encodeJson("{'entries':[{'iban':'A'," + bob + ",{'iban':'B'," + ada + "]}"),
                encodeJson("{'entries':[{" + ada + ",{" + bob + "]}"),
                Ledger.class,
                names -> fail("lost %s", names));

        assertThat(json).isEqualTo(encodeJson("{'entries':[{'iban':'B'," + ada + ",{'iban':'A'," + bob + "]}"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {'lines':[{'count':1,'a':1}],'saved':[]}                  | {'lines':[],'saved':[{'count':1}]}
            {'lines':[{'count':1,'a':1}]}                             | {'first':{'count':1}}
            {'byName':{'b':{'count':1,'a':1}}}                        | {'byName':{'c':{'count':1}}}
            {'first':{'count':1,'a':1},'lines':[]}                    | {'first':{'count':2},'lines':[{'count':1}]}
            {'saved':[{'a':1,'count':1},{'a':2,'count':1}]}           | {'saved':[],'lines':[{'count':1}]}
            {'lines':[{'count':1,'a':1}],'saved':[]}                  | {'lines':[],'saved':[{'count':2}]}
            {'saved':[{'a':1,'count':1},{'a':2,'count':1}]}           | {'saved':[{'count':1},{'count':2}]}
            {'first':{'count':1,'a':1},'lines':[{'count':2,'a':2}]}   | {'first':{'count':2},'lines':[]}
            {'lines':[{'count':1,'a':1},{'count':1,'a':2}]}           | {'first':{'count':1},'lines':[]}
            {'first':{'count':1,'a':1},'lines':[{'count':2,'a':2}]}   | {'first':{'count':3},'lines':[]}
            {'first':{'count':1,'a':1},'lines':[{'count':2}]}         | {'first':{'count':3},'lines':[{'count':4}]}
            {'byName':{'b':{'count':1,'a':1}}}                        | {'byName':{'c':{'count':2}}}
            """)
    void reportsAMemberWhoseObjectIsNotCertain(String stored, String written) {
        List<Set<String>> losses = new ArrayList<>();

        UnknownMembers.copy(encodeJson(stored), encodeJson(written), Cart.class, losses::add);

        assertThat(losses).containsExactly(Set.of("a"));
    }

    @Test
    void keepsTheMembersBesideANegativeZero() {
        byte[] stored = encodeJson("{'rate':-0.0,'iban':'A'}");

        assertThat(UnknownMembers.copy(
                        stored, encodeJson("{'rate':-0.0}"), Discount.class, names -> fail("lost %s", names)))
                .isEqualTo(stored);
    }

    @Test
    void tellsElementsApartByTheOrderOfAnInnerList() {
        byte[] json = UnknownMembers.copy(
                encodeJson("[{'stops':['a','b'],'seat':1},{'stops':['b','a'],'seat':2}]"),
                encodeJson("[{'stops':['b','a']},{'stops':['a','b']},{'stops':[]}]"),
                Trip[].class,
                names -> fail("lost %s", names));

        assertThat(json)
                .isEqualTo(encodeJson("[{'stops':['b','a'],'seat':2},{'stops':['a','b'],'seat':1},{'stops':[]}]"));
    }
}
