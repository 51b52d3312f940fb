package dev.untaint.json;

import static dev.untaint.json.StoredJsonTest.encodeSentValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

class ReadBackComparisonTest {
    record Account(String owner, long cents) {}

    enum Size {
        S,
        M,
        L
    }

    @TestFactory
    Stream<DynamicTest> refusesAFieldThatReturnsToItsInitializer() {
        Map<String, Consumer<Membership>> changes = new LinkedHashMap<>();
        changes.put("roles", membership -> membership.roles = null);
        changes.put("limits", membership -> membership.limits = null);
        changes.put("sponsor", membership -> membership.sponsor = null);
        changes.put("regions", membership -> membership.regions = List.of());
        changes.put("size", membership -> membership.size = Size.L);
        changes.put("totals", membership -> membership.totals[0] = 1);
        changes.put("payer", membership -> membership.payer = null);
        changes.put("quota", membership -> membership.quota = null);
        assertThat(StoredJson.encodeCallInput(new Membership(), Membership.class))
                .isNotEmpty();
        return DynamicTest.stream(changes.keySet().stream(), name -> name, name -> {
            Membership membership = new Membership();
            changes.get(name).accept(membership);
            assertThatThrownBy(() -> StoredJson.encodeCallInput(membership, Membership.class))
                    .hasMessageContaining("Membership." + name);
            membership.tags = List.of();
            assertThatThrownBy(() -> encodeSentValue(membership, Membership.class))
                    .hasMessageContaining("would not read back");
        });
    }

    @Test
    void refusesACallInputWithDerivedFieldsOrDefaults() {
        Inventory withoutOwner = new Inventory();
        withoutOwner.owner = null;
        Inventory withoutImages = new Inventory();
        withoutImages.imageUrls = null;

        assertThat(StoredJson.encodeCallInput(new Inventory(), Inventory.class)).isNotEmpty();
        Map.of(withoutImages, "Inventory.imageUrls", withoutOwner, "Inventory.owner", new Parcel(), "Parcel.cachedSize")
                .forEach(
                        (input, member) -> assertThatThrownBy(() -> StoredJson.encodeCallInput(input, input.getClass()))
                                .hasMessageContaining(member));
    }

    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    record Note(String text, List<String> tags, Optional<String> author, OptionalLong limit) {}

    @Test
    void passesAnEmptyMemberThatAnAnnotationOmits() {
        assertThat(encodeSentValue(new Note("", List.of(), Optional.empty(), null), Note.class))
                .asString()
                .isEqualTo("{}");
    }

    @Test
    void refusesANullWithoutAGetterBesideASetterWithoutAField() {
        Inventory inventory = new Inventory();
        inventory.coupon = null;

        assertThatThrownBy(() -> encodeSentValue(inventory, Inventory.class)).hasMessageContaining("Inventory.coupon");
    }

    @Test
    void refusesANullListWithoutAGetterInAClassWithoutADefaultConstructor() {
        Member member = new Member("ada");
        member.roles = null;

        assertThatThrownBy(() -> encodeSentValue(member, Member.class)).hasMessageContaining("Member.roles");
    }

    @Test
    void refusesANullListWithoutAGetterInAClassWhoseCreatorRequiresAMember() {
        NamedMember member = new NamedMember("ada");
        member.roles = null;

        assertThatThrownBy(() -> encodeSentValue(member, NamedMember.class)).hasMessageContaining("Member.roles");
    }

    @Test
    void refusesANullHelperThatTheCreatorDerives() {
        Tariff tariff = new Tariff(7);
        assertThat(encodeSentValue(tariff, Tariff.class)).isNotEmpty();
        tariff.calculator = null;

        assertThatThrownBy(() -> encodeSentValue(tariff, Tariff.class)).hasMessageContaining("Tariff.calculator");
    }

    @Test
    void refusesANullWhoseInitializerDoesNotDefineEquals() {
        Tariff tariff = new Tariff(7);
        tariff.discount = null;

        assertThatThrownBy(() -> encodeSentValue(tariff, Tariff.class)).hasMessageContaining("Tariff.discount");
    }

    @Test
    void doesNotEncodeTheParentForEachBackReference() {
        Order order = new Order();
        order.setLines(Stream.generate(Line::new).limit(100).toList());
        Order.ENCODING_COUNT.set(0);

        assertThat(encodeSentValue(order, Order.class)).isNotEmpty();
        assertThat(Order.ENCODING_COUNT).hasValueLessThan(10);
    }

    @Test
    void refusesANullWithASetterButNoGetter() {
        Search search = new Search();
        search.setLimit(null);

        assertThatThrownBy(() -> encodeSentValue(search, Search.class)).hasMessageContaining("Search.limit");
    }

    @Test
    void refusesANullWithASetterButNoGetterThatMeansTheDefault() {
        Search search = new Search();
        search.setPageSize(null);

        assertThatThrownBy(() -> encodeSentValue(search, Search.class)).hasMessageContaining("Search.pageSize");
    }

    static final class Search {
        public String text = "boots";
        Long limit = 100L;
        Long pageSize = 20L;

        public void setLimit(Long limit) {
            this.limit = limit;
        }

        public void setPageSize(Long pageSize) {
            this.pageSize = pageSize;
        }
    }

    static final class Calculator {
        final long rate;

        Calculator(long rate) {
            this.rate = rate;
        }
    }

    static final class Tariff {
        public final long rate;
        Calculator calculator;
        Calculator discount = new Calculator(10);

        @JsonCreator
        Tariff(@JsonProperty("rate") long rate) {
            this.rate = rate;
            calculator = new Calculator(rate);
        }
    }

    static final class Line {
        public long cents;
        Order order;
    }

    static final class Order {
        static final AtomicInteger ENCODING_COUNT = new AtomicInteger();

        List<Line> lines = List.of();

        public List<Line> getLines() {
            ENCODING_COUNT.incrementAndGet();
            return lines;
        }

        public void setLines(List<Line> lines) {
            this.lines = lines;
            lines.forEach(line -> line.order = this);
        }
    }

    static final class NamedMember extends Member {
        @JsonCreator
        NamedMember(@JsonProperty(value = "name", required = true) String name) {
            super(name);
        }
    }

    static class Member {
        public final String name;
        List<String> roles = List.of("admin");

        @JsonCreator
        Member(@JsonProperty("name") String name) {
            this.name = name;
        }
    }

    static final class Membership {
        List<String> roles = List.of("admin");
        long[] limits = {5};
        Account sponsor = new Account("ada", 1);
        List<String> regions = List.of("EU");
        Size size = Size.S;
        final long[] totals = new long[1];

        @JsonInclude(JsonInclude.Include.NON_NULL)
        public Account payer = new Account("bob", 1);

        @JsonInclude(JsonInclude.Include.NON_NULL)
        public Long quota = 100L;

        @JsonSetter(nulls = Nulls.AS_EMPTY)
        public List<String> tags;

        public boolean isTagged() {
            return tags != null && !tags.isEmpty();
        }
    }

    static final class Inventory {
        String coupon = "WELCOME";
        List<String> imageUrls = List.of("default.png");

        @JsonInclude(JsonInclude.Include.NON_NULL)
        @JsonSetter(nulls = Nulls.SKIP)
        public Account owner = new Account("ada", 1);

        public List<String> getImages() {
            return imageUrls == null ? List.of("default.png") : imageUrls;
        }

        public void setImages(List<String> images) {
            imageUrls = images;
        }
    }

    /** A getter computes {@code cachedSize}, and a setter builds {@code index}. */
    static final class Parcel {
        Size cachedSize = Size.S;
        Set<String> index;
        List<String> items = List.of("boots");

        public Size getSize() {
            cachedSize = items.isEmpty() ? Size.M : Size.L;
            return cachedSize;
        }

        public List<String> getItems() {
            return items;
        }

        public void setItems(List<String> items) {
            this.items = items;
            index = Set.copyOf(items);
        }
    }
}
