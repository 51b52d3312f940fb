package dev.untaint.runtime.handler;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpHeaders;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A resumed handler finds in a recorded map what its first run found, or stops. */
class RecordedHttpResultTest {
    private static final Map<String, List<String>> HEADERS = HttpHeaders.of(
                    Map.of("content-length", List.of("20"), "Date", List.of("today")), (_, _) -> true)
            .map();

    record Response(int status, Map<String, List<String>> headers) {}

    @Test
    void restoresAMapThatIgnoresCase() throws ClassNotFoundException {
        Map<?, ?> headers = (Map<?, ?>) restoreResult(HEADERS);

        assertThat(headers).isEqualTo(HEADERS);
        assertThat(headers.get("Content-Length")).isEqualTo(List.of("20"));
    }

    @Test
    void restoresASortedMap() throws ClassNotFoundException {
        TreeMap<?, ?> rates = (TreeMap<?, ?>) restoreResult(new TreeMap<>(Map.of("a", 1, "B", 2)));

        assertThat(rates.firstKey()).isEqualTo("B");
        assertThat(rates.get("A")).isNull();
    }

    @Test
    void restoresAMapWhoseComparatorRefusesOtherKeys() throws ClassNotFoundException {
        Map<String, Integer> prices = Map.of("apple", 2, "pear", 1);
        Map<String, Integer> sortedPrices = new TreeMap<>(Comparator.comparing(prices::get));
        sortedPrices.putAll(prices);

        assertThat(restoreResult(sortedPrices)).hasToString("{pear=1, apple=2}");
    }

    @Test
    void keepsKeysThatDifferOnlyInCase() throws ClassNotFoundException {
        Response response = new Response(200, Map.of("a", List.of("1"), "A", List.of("2")));

        assertThat(restoreResult(response)).isEqualTo(response);
        assertThat(restoreResult(response.headers)).isEqualTo(response.headers);
    }

    @Test
    void doesNotRecordANestedMapThatIgnoresCase() {
        assertThat(List.of(new Response(200, HEADERS), List.of(HEADERS), Map.of("headers", HEADERS)))
                .map(ExchangeEvent.Returned::create)
                .hasOnlyElementsOfType(ExchangeEvent.Unrecorded.class);
    }

    private Object restoreResult(Object result) throws ClassNotFoundException {
        return ((ExchangeEvent.Returned) ExchangeEvent.Returned.create(result))
                .decode(getClass().getClassLoader());
    }
}
