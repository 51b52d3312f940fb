package dev.untaint.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.untaint.api.HandlerFailedException;
import dev.untaint.faults.ExpectedFailure;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A container is stored and passed whole, or refused. */
@SuppressWarnings("serial")
class ContainerStateTest {
    static final class Cart extends ArrayList<String> {
        public long creditCents;
    }

    static final class Ledger extends HashMap<String, Long> {
        public long creditCents;
    }

    static final class Basket extends AbstractList<String> {
        final List<String> items = new ArrayList<>();
        long creditCents;

        @Override
        public String get(int index) {
            return items.get(index);
        }

        @Override
        public boolean add(String item) {
            return items.add(item);
        }

        @Override
        public int size() {
            return items.size();
        }
    }

    static final class DescendingBids extends TreeSet<Long> {
        DescendingBids() {
            super(Comparator.comparingLong(cents -> -cents));
        }
    }

    record Items(List<String> items) {}

    record Carts(Map<String, Optional<Cart>> carts) {}

    record Auction(NavigableSet<Long> bids) {}

    record Bids(Set<Long> bids) {}

    record Headers(Map<String, String> values) {}

    record Sales(Map<String, Long> values) {
        Sales {
            Map<String, Long> copy = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
            copy.putAll(values);
            values = copy;
        }
    }

    static Stream<Object> listRefusedValues() {
        var ledger = new Ledger();
        ledger.creditCents = 5;
        return Stream.of(
                createCart(5),
                ledger,
                createBasket(5),
                new Items(createCart(5)),
                new Carts(Map.of("ada", Optional.of(createCart(5)))),
                new Auction(createBids(Comparator.reverseOrder())),
                new Headers(new TreeMap<>(String.CASE_INSENSITIVE_ORDER)));
    }

    static Stream<Object> listAcceptedValues() {
        var bids = new DescendingBids();
        bids.addAll(List.of(5L, 9L));
        return Stream.of(
                createCart(0),
                createBasket(0),
                bids,
                new Sales(Map.of("Lamp", 1L)),
                new Items(createBasket(0)),
                new Auction(createBids(Comparator.naturalOrder())),
                new Bids(createBids(Comparator.reverseOrder())));
    }

    @ParameterizedTest
    @MethodSource("listRefusedValues")
    void refusesStateBesideTheElements(Object value) {
        Class<?> type = value.getClass();

        assertThatThrownBy(() -> new CanonicalJson().encodeVerified(value, type, null))
                .isInstanceOf(HandlerFailedException.class);
        assertThatThrownBy(() -> StoredJson.encodeCallInput(value, type)).isInstanceOf(HandlerFailedException.class);
        assertThatThrownBy(() -> StoredJson.verifySentValue(value, StoredJson.encode(value, type), type))
                .isInstanceOf(HandlerFailedException.class);
    }

    @ParameterizedTest
    @MethodSource("listAcceptedValues")
    void acceptsWhatReadsBack(Object value) {
        Class<?> type = value.getClass();
        byte[] json = new CanonicalJson().encodeVerified(value, type, null).json();

        assertThat(new CanonicalJson().decode(json, type).getValue()).isEqualTo(value);
        assertThat(JsonCodec.decode(StoredJson.encodeCallInput(value, type), type))
                .isEqualTo(value);
    }

    @Test
    @ExpectedFailure(message = "the credit of the copy")
    void losesNoFieldOfAListClassInAMemberThatIsDeclaredAsAList() {
        Items copy = storeOrKeep(new Items(createBasket(5)), Items.class);

        assertThat(copy.items instanceof Basket basket ? basket.creditCents : 0)
                .as("the credit of the copy")
                .isEqualTo(5);
    }

    @Test
    @ExpectedFailure(message = "the value in the copy")
    void losesNoComparatorThatEquatesUnequalKeys() {
        Map<String, String> values = new TreeMap<>(Comparator.comparing(String::strip));
        values.put("host", "shop");

        Headers copy = storeOrKeep(new Headers(values), Headers.class);

        assertThat(copy.values.get(" host")).as("the value in the copy").isEqualTo("shop");
    }

    /** Returns what reads back, or {@code value} itself if it is refused, which loses nothing. */
    private static <T> T storeOrKeep(T value, Class<T> type) {
        try {
            byte[] json = new CanonicalJson().encodeVerified(value, type, null).json();
            return type.cast(Objects.requireNonNull(
                    new CanonicalJson().decode(json, type).getValue()));
        } catch (HandlerFailedException _) {
            return value;
        }
    }

    private static Cart createCart(long creditCents) {
        var cart = new Cart();
        cart.add("lamp");
        cart.creditCents = creditCents;
        return cart;
    }

    private static Basket createBasket(long creditCents) {
        var basket = new Basket();
        basket.add("lamp");
        basket.creditCents = creditCents;
        return basket;
    }

    private static NavigableSet<Long> createBids(Comparator<Long> order) {
        var bids = new TreeSet<>(order);
        bids.add(500L);
        return bids;
    }
}
