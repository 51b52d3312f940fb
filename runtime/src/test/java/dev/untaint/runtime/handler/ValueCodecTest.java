package dev.untaint.runtime.handler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonManagedReference;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.annotation.Nulls;
import dev.untaint.api.HandlerFailedException;
import dev.untaint.api.UntaintException;
import dev.untaint.api.ValueType;
import dev.untaint.json.StoredJson;
import dev.untaint.model.record.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.sql.Timestamp;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

class ValueCodecTest {
    record Name(@JsonValue String text) {
        @JsonCreator
        Name {}
    }

    record Item(Set<Integer> sizes) {}

    record Tables(
            Set<String> tags,
            Set<Item> items,
            Map<Name, String> byName,
            Map<String, String> byText,

            @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
            @JsonSubTypes(@JsonSubTypes.Type(value = LinkedHashSet.class, name = "set"))
            Object typed) {}

    record Texts(Map<String, String> entries, Set<String> elements) {}

    record Ranking(SequencedSet<String> names) {}

    record Account(String owner, long addedLater) {}

    record ByItem(Map<Item, String> entries) {}

    /** Has no {@code equals}, and no getter for {@code cents}. */
    static class Wallet {
        public String owner = "ada";
        private long cents;
        private transient int cachedHash;

        @JsonIgnore
        public String label = "";

        @Override
        public String toString() {
            return owner + cents + cachedHash;
        }
    }

    static final class SharedWallet extends Wallet {}

    record Bank(List<Wallet> wallets, Map<String, Wallet> byOwner, byte[] logo, Object details) {}

    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    record Shipment(
            Collection<Long> productIds,
            Object tags,
            String note,
            @JsonFormat(pattern = "yyyy-MM-dd HH:mm") LocalDateTime dueAt) {}

    record Sale(Timestamp paidAt) {}

    enum Size {
        S,
        M,
        L
    }

    record Article(String sku, Size size) {}

    record Order(Set<Article> articles, HashSet<Size> sizes, HashMap<Size, Long> counts) {}

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void writesEqualCollectionsAsTheSameBytes() {
        for (int round = 0; round < 20; round++) {
            Tables tables = new Tables(
                    shuffle("a", "b,\"", "c"),
                    shuffle(new Item(shuffle(9, 10, -1)), new Item(Set.of())),
                    new LinkedHashMap<>(),
                    new LinkedHashMap<>(),
                    shuffle("x", "y"));
            shuffle("x", "y", "z").forEach(name -> tables.byName.put(new Name(name), name));
            shuffle("x", "y").forEach(name -> tables.byText.put(name, name));

            assertThat(ValueCodec.decode(
                            ValueType.STRING, ValueCodec.encodeVerified(ValueType.json(Tables.class), tables), "f"))
                    .isEqualTo("""
                            {"byName":{"x":"x","y":"y","z":"z"},"byText":{"x":"x","y":"y"},\
                            "items":[{"sizes":[-1,9,10]},{"sizes":[]}],"tags":["a","b,\\"","c"],\
                            "typed":["set",["x","y"]]}\s""");
        }
    }

    @Test
    void keepsADeclaredInsertionOrder() {
        LinkedHashSet<String> names = new LinkedHashSet<>(List.of("c", "a", "b"));

        assertThat(readBack(ValueType.json(Ranking.class), new Ranking(names)).names)
                .containsExactly("c", "a", "b");
        assertThat(readBack(ValueType.json(LinkedHashSet.class), names).toArray())
                .containsExactly("c", "a", "b");
    }

    @Test
    void readsBackEveryString() {
        String characters = "a?\\uD8\"\u0000\u00e9\ud7ff\ud800\udbff\udc00\ufffd\ufeff";
        for (int round = 0; round < 2_000; round++) {
            StringBuilder builder = new StringBuilder();
            random.ints(round % 100 == 0 ? 20_000 : round % 7, 0, characters.length())
                    .forEach(index -> builder.append(characters.charAt(index)));
            String text = builder.toString();
            Texts texts = new Texts(Map.of(text, text), Set.of(text, "other"));

            assertThat(readBack(ValueType.STRING, text)).isEqualTo(text);
            assertThat(readBack(ValueType.json(String.class), text)).isEqualTo(text);
            assertThat(readBack(ValueType.json(Texts.class), texts)).isEqualTo(texts);
        }
    }

    @Test
    void readsBackLongKeysLongNumbersAndTimeZones() {
        assertReadsBack(Texts.class, new Texts(Map.of("k".repeat(50_001), "v"), Set.of()));
        assertReadsBack(BigInteger.class, BigInteger.TEN.pow(5_000));
        assertReadsBack(BigDecimal.class, new BigDecimal("0." + "10".repeat(1_000)));
        assertReadsBack(Double.class, Double.NaN);
        assertReadsBack(OffsetDateTime.class, OffsetDateTime.parse("2027-01-01T00:00+02:00"));
        assertReadsBack(ZonedDateTime.class, ZonedDateTime.parse("2027-01-01T00:00+01:00[Europe/Paris]"));
    }

    @Test
    void refusesAValueThatWouldNotReadBack() {
        Object nested = "leaf";
        for (int depth = 0; depth < 500; depth++) {
            nested = List.of(nested);
        }
        assertReadsBack(Object.class, nested);

        assertRefused(Object.class, List.of(nested), "nesting depth");
        assertRefused(Object.class, Collections.nCopies(3_000, "x".repeat(1 << 20)), "max_json_bytes");
        assertRefused(Object.class, new BigDecimal("0.12345678901234567890123"), "would not read back");
        assertRefused(ByItem.class, new ByItem(Map.of(new Item(Set.of()), "v")), "would not read back");
    }

    @Test
    void storesAllStateOrRefusesTheValue() {
        Wallet wallet = new Wallet();
        wallet.cents = 500;

        assertFieldsReadBack(Wallet.class, wallet);
        assertRefused(Wallet.class, new SharedWallet(), "SharedWallet");
        assertFieldsReadBack(Bank.class, new Bank(List.of(wallet), Map.of(), new byte[0], ""));
        assertFieldsReadBack(Bank.class, new Bank(List.of(), Map.of("a", wallet), new byte[0], ""));
        assertRefused(Sale.class, new Sale(Timestamp.from(Instant.ofEpochSecond(1, 1_000))), "Sale.paidAt");
    }

    @Test
    void storesAContainerWithoutAGetterWhoseDefaultHasAnotherClass() {
        assertFieldsReadBack(Cart.class, new Cart().fill(List.of("boots"), Map.of()));
        assertFieldsReadBack(Cart.class, new Cart().fill(List.of(), Map.of("boots", 2)));
    }

    @TestFactory
    Stream<DynamicTest> storesAChangeOfAFieldWithoutAGetter() {
        Map<String, Consumer<Profile>> changes = new LinkedHashMap<>();
        changes.put("cents", profile -> profile.cents.set(500));
        changes.put("isLocked", profile -> profile.isLocked.set(true));
        changes.put("country", profile -> profile.country.set("NO"));
        changes.put("notes", profile -> profile.notes.append("late"));
        changes.put("coupon", profile -> profile.coupon = null);
        changes.put("roles", profile -> profile.roles = List.of());
        changes.put("limit", profile -> profile.limit = 0L);
        changes.put("ratio", profile -> profile.ratio = Double.NaN);
        changes.put("size", profile -> profile.size = Size.L);
        changes.put("totals", profile -> profile.totals[1] = 7);
        changes.put("tags", profile -> profile.tags = new String[] {"x"});
        changes.put("stages", profile -> profile.stages.pop());
        changes.put("timeout", profile -> profile.timeout = null);
        assertThat(readBack(ValueType.json(Profile.class), new Profile()).owner).isEqualTo("ada");
        return DynamicTest.stream(changes.keySet().stream(), name -> name, name -> {
            Profile profile = new Profile();
            changes.get(name).accept(profile);
            assertFieldsReadBack(Profile.class, profile);
        });
    }

    @TestFactory
    Stream<DynamicTest> refusesACallInputThatWouldChange() {
        Preferences withoutChannels = new Preferences();
        withoutChannels.channels = List.of();
        Preferences withoutCoupon = new Preferences();
        withoutCoupon.coupon = null;
        Preferences withoutLimit = new Preferences();
        withoutLimit.limit = null;
        Stream.of(withoutChannels, withoutCoupon, withoutLimit).forEach(input -> input.language = "en");
        var inputs = Map.of("channels", withoutChannels, "coupon", withoutCoupon, "limit", withoutLimit);
        return DynamicTest.stream(
                inputs.keySet().stream(),
                name -> name,
                name -> assertThatThrownBy(() -> StoredJson.encodeCallInput(inputs.get(name), Preferences.class))
                        .hasMessageContaining("Preferences." + name));
    }

    @Test
    void storesUntypedNumbersAGettersDefaultAndAnUnsetBackReference() {
        Preferences preferences = new Preferences();
        preferences.details = Map.of("decimal", new BigDecimal("19.90"), "float", 0.1f, "long", 5L);
        preferences.override = new Preferences();

        Preferences copy = readBack(ValueType.json(Preferences.class), preferences);

        assertThat(copy.details).isEqualTo(Map.of("decimal", 19.9, "float", 0.1, "long", 5));
        assertThat(copy.override.parent).isSameAs(copy);
        assertThat(copy.language).isNull();
        assertThat(copy.getLanguage()).isEqualTo("en");
    }

    @Test
    void refusesACallInputWhoseDecimalWouldBeRounded() {
        Price price = new Price(new BigDecimal("1234.123456789012345678"), new byte[0]);

        assertThat(StoredJson.encodeCallInput(price, Price.class)).asString().contains("1234.123456789012345678");
        assertThatThrownBy(() -> StoredJson.encodeCallInput(Map.of("price", price), Map.class))
                .hasMessageContaining("digits of a decimal");
        Preferences preferences = new Preferences();
        preferences.language = "en";
        preferences.details = Map.of("rate", price.amount);
        assertThatThrownBy(() -> StoredJson.encodeCallInput(preferences, Preferences.class))
                .hasMessageContaining("digits of a decimal");
    }

    @Test
    void refusesACallInputWhoseAccessorsReplaceNulls() {
        assertThatThrownBy(() -> StoredJson.encodeCallInput(new Listing(), Listing.class))
                .hasMessageContaining("Listing.isActive");
    }

    @Test
    void refusesACallInputWhoseOmittedArrayReturnsToItsInitializer() {
        Subscription subscription = new Subscription();
        subscription.channels = null;

        assertThatThrownBy(() -> StoredJson.encodeCallInput(subscription, Subscription.class))
                .hasMessageContaining("Subscription.channels");
    }

    @Test
    void storesANullWithoutAGetterBesideAComputedGetter() {
        Subscription subscription = new Subscription();
        subscription.coupon = null;

        assertFieldsReadBack(Subscription.class, subscription);
    }

    @JsonInclude(JsonInclude.Include.NON_NULL)
    static final class Subscription {
        public String[] channels = {"email"};
        String coupon = "WELCOME";

        public boolean isMuted() {
            return channels == null;
        }
    }

    record Price(BigDecimal amount, byte[] signature) {}

    static final class Currency {
        private final String code;

        @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
        Currency(String text) {
            code = text;
        }

        @JsonValue
        String formatCode() {
            return code == null ? "EUR" : code;
        }
    }

    static final class Listing {
        Boolean isActive;
        public OptionalLong stock;
        public Currency unit = new Currency(null);

        @JsonInclude(JsonInclude.Include.NON_NULL)
        public List<String> tags;

        @JsonSetter(nulls = Nulls.SKIP)
        public String currency;

        @JsonCreator
        static Listing createWithDefaults() {
            Listing listing = new Listing();
            listing.currency = "EUR";
            listing.tags = List.of();
            return listing;
        }

        Size size = Size.S;
        int[] prices = new int[4];

        public Size getSize() {
            return size == Size.S ? Size.M : size;
        }

        public int[] getPrices() {
            return IntStream.of(prices).filter(price -> price > 0).toArray();
        }

        public boolean isActive() {
            return isActive == null || isActive;
        }

        public void setActive(boolean active) {
            isActive = active;
        }
    }

    /** Only {@code owner} is in its JSON. */
    static final class Profile {
        public String owner = "ada";
        final AtomicLong cents = new AtomicLong();
        final AtomicBoolean isLocked = new AtomicBoolean();
        final AtomicReference<String> country = new AtomicReference<>();
        final StringBuilder notes = new StringBuilder();
        String coupon = "WELCOME";
        List<String> roles = List.of("buyer");
        Long limit;
        double ratio;
        Size size = Size.S;
        final long[] totals = new long[2];
        String[] tags = {};
        final Deque<String> stages = new ArrayDeque<>(List.of("pay", "ship"));
        Duration timeout = Duration.ofDays(1);
    }

    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    static final class Preferences {
        public List<String> channels = List.of("email", "sms");
        public String coupon = "WELCOME";
        public Long limit = 0L;
        public Map<String, Object> details = Map.of();

        @JsonManagedReference
        public Preferences override;

        @JsonBackReference
        public Preferences parent;

        String language;

        public String getLanguage() {
            return language == null ? "en" : language;
        }
    }

    @Test
    void encodesEachElementOfASetOnlyAFewTimes() {
        Set<CountingBean> beans = new HashSet<>();
        for (int index = 0; index < 2_000; index++) {
            var bean = new CountingBean();
            bean.id = index;
            beans.add(bean);
        }

        StoredJson.verifySentValue(new Beans(beans), StoredJson.encode(new Beans(beans), Beans.class), Beans.class);

        assertThat(beans.stream().mapToInt(bean -> bean.encodingCount).max().orElseThrow())
                .isLessThanOrEqualTo(4);
    }

    record Beans(Set<CountingBean> beans) {}

    static final class CountingBean {
        public int id;
        transient int encodingCount;

        public int getId() {
            encodingCount++;
            return id;
        }
    }

    static final class Cart {
        public String owner = "ada";
        List<String> items = List.of();
        Map<String, Integer> counts = Map.of();

        Cart fill(List<String> newItems, Map<String, Integer> newCounts) {
            items = newItems;
            counts = newCounts;
            return this;
        }
    }

    @Test
    void storesAValueWithoutEqualsWhoseJsonHasItsState() {
        Wallet wallet = new Wallet();
        wallet.cachedHash = 1;
        wallet.label = "ignored";
        Bank bank = new Bank(
                List.of(wallet),
                Map.of("a", wallet, "b", new Wallet()),
                new byte[] {1},
                Set.of(5L, new Account("a", 1)));

        assertThat(readBack(ValueType.json(Bank.class), bank).wallets.getFirst().owner)
                .isEqualTo("ada");
    }

    @Test
    void storesASetInAMemberThatReadsBackAsAList() {
        Shipment shipment = new Shipment(
                Set.of(9L, 10L), Set.of("a", "\u00e9", new Account("b", 1)), "", LocalDateTime.of(2027, 1, 1, 0, 0, 5));

        assertThat(readBack(ValueType.json(Shipment.class), shipment).productIds)
                .containsExactly(9L, 10L);
    }

    @Test
    void readsSetsAndMapsInTheSameOrderInEveryJvm() {
        List<Article> articles = IntStream.range(10, 30)
                .mapToObj(index -> new Article("sku-" + index, Size.values()[index % 3]))
                .sorted(Comparator.comparing(article -> article.size.name()))
                .toList();

        Order order = readBack(
                ValueType.json(Order.class),
                new Order(
                        Set.copyOf(articles),
                        new HashSet<>(List.of(Size.values())),
                        new HashMap<>(Map.of(Size.L, 1L))));

        assertThat(order.articles).containsExactlyElementsOf(articles);
        assertThat(order.sizes).isInstanceOf(LinkedHashSet.class).containsExactly(Size.L, Size.M, Size.S);
        assertThat(order.counts).isInstanceOf(LinkedHashMap.class);
    }

    @Test
    void readsAValueThatAnotherVersionOfItsTypeStored() {
        Value stored = new Value.Bytes("{\"owner\":\"a\",\"removed\":1}".getBytes(StandardCharsets.UTF_8));

        assertThat(ValueCodec.decode(ValueType.json(Account.class), stored, "f"))
                .isEqualTo(new Account("a", 0));
    }

    @Test
    void refusesToReadOtherBytesAsAString() {
        assertThatThrownBy(() -> ValueCodec.decode(ValueType.STRING, new Value.Bytes(new byte[] {-1}), "f"))
                .isInstanceOf(HandlerFailedException.class);
    }

    private static <T> void assertRefused(Class<T> type, T value, String expectedMessage) {
        assertThatThrownBy(() -> ValueCodec.encodeVerified(ValueType.json(type), value))
                .isInstanceOf(UntaintException.class)
                .hasMessageContaining(expectedMessage);
    }

    private static <T> void assertFieldsReadBack(Class<T> type, T value) {
        assertThat(readBack(ValueType.json(type), value))
                .usingRecursiveComparison()
                .withComparatorForType(StringBuilder::compareTo, StringBuilder.class)
                .withComparatorForType(Double::compare, Double.class)
                .isEqualTo(value);
    }

    private static <T> void assertReadsBack(Class<T> type, T value) {
        assertThat(readBack(ValueType.json(type), value)).isEqualTo(value);
    }

    private static <T> T readBack(ValueType<T> type, T value) {
        return ValueCodec.decode(type, ValueCodec.encodeVerified(type, value), "f");
    }

    @SafeVarargs
    @SuppressWarnings("varargs")
    private <T> Set<T> shuffle(T... elements) {
        List<T> list = new ArrayList<>(List.of(elements));
        Collections.shuffle(list, random);
        return new LinkedHashSet<>(list);
    }
}
