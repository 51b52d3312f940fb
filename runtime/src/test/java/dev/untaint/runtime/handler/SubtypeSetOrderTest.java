package dev.untaint.runtime.handler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.untaint.faults.ExpectedFailure;
import dev.untaint.runtime.handler.AddedMembersTest.RankedJob;
import dev.untaint.runtime.handler.AddedMembersTest.Row;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** How the declaration of subtypes affects the order that a repair gives a set. */
class SubtypeSetOrderTest extends RepeatedOperationTestBase {
    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
    @JsonSubTypes(@JsonSubTypes.Type(value = Cinema.class, name = "cinema"))
    sealed interface Venue {
        @JsonProperty
        Collection<Row> rows();
    }

    record Cinema(Set<Row> rows) implements Venue {}

    @Test
    void restoresTheOrderOfASetThatItsInterfaceDeclaresAsACollection() {
        String venue = "{'type':'cinema','rows':[{'number':1,'legacy':'x'},{'number':10,'legacy':'x'}]}";

        assertThat(evaluateOperations(Venue.class, value -> value, venue, venue))
                .containsExactly(venue);
    }

    /** Not sealed, since Jackson finds the subtypes of a sealed type without annotations. */
    interface Backlog {}

    record SetBacklog(Set<RankedJob> jobs) implements Backlog {}

    record ListBacklog(List<RankedJob> jobs) implements Backlog {}

    record ValueBacklog(JobValues jobs) implements Backlog {}

    record JobValues(@JsonValue List<RankedJob> values) {
        @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
        JobValues {}
    }

    record AnnotatedListBoard(
            @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
            @JsonSubTypes({@JsonSubTypes.Type(SetBacklog.class), @JsonSubTypes.Type(ListBacklog.class)})
            List<Backlog> backlog) {}

    record ValueBoard(
            @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
            @JsonSubTypes({@JsonSubTypes.Type(SetBacklog.class), @JsonSubTypes.Type(ValueBacklog.class)})
            Backlog backlog) {}

    record WrapperBoard(
            @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
            @JsonSubTypes({@JsonSubTypes.Type(SetBacklog.class), @JsonSubTypes.Type(ListBacklog.class)})
            Backlog backlog) {}

    @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, defaultImpl = DefaultBacklog.class)
    @JsonSubTypes(@JsonSubTypes.Type(value = NamedBacklog.class, name = "SetBacklog"))
    interface CollectionBacklog {
        @JsonProperty
        Collection<RankedJob> jobs();
    }

    record NamedBacklog(Set<RankedJob> jobs) implements CollectionBacklog {}

    record DefaultBacklog(List<RankedJob> jobs) implements CollectionBacklog {}

    @ParameterizedTest
    @MethodSource("listUnresolvedDeclarations")
    @ExpectedFailure(message = "the order of the clean set")
    <T> void doesNotGiveASetTheOrderOfAForgedListInAnyDeclaration(Class<T> type, String template, String forgedTypeId) {
        String clean = template.formatted("SetBacklog", "{'priority':1,'id':2},{'priority':5,'id':1}");
        String recorded = template.formatted(forgedTypeId, "{'priority':5,'id':1},{'priority':1,'id':2}");
        for (String json : List.of(clean, recorded)) {
            assertThat(evaluateOperations(type, value -> value, json, json)).containsExactly(json);
        }

        assertThat(evaluateOperations(type, value -> value, clean, recorded))
                .as("the order of the clean set")
                .containsExactly(clean);
    }

    static List<Arguments> listUnresolvedDeclarations() {
        return List.of(
                argumentSet(
                        "annotated list member",
                        AnnotatedListBoard.class,
                        "{'backlog':[{'@type':'%s','jobs':[%s]}]}",
                        "ListBacklog"),
                argumentSet("defaultImpl", CollectionBacklog.class, "{'@type':'%s','jobs':[%s]}", "DefaultBacklog"),
                argumentSet("JsonValue", ValueBoard.class, "{'backlog':{'@type':'%s','jobs':[%s]}}", "ValueBacklog"),
                argumentSet("WRAPPER_ARRAY", WrapperBoard.class, "{'backlog':['%s',{'jobs':[%s]}]}", "ListBacklog"));
    }
}
