package dev.untaint.analysis.trace;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.repair.FeedItem;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** What a shard has received of its feed. */
final class StagedFeed {
    final Map<String, Map<String, FeedItem.Compensation>> compensationsByKey = new TreeMap<>();
    /** The request of each effect. */
    final Map<Long, Long> effects = new TreeMap<>();

    int itemCount;
    int operationCount;

    void addChunk(byte[] chunk) {
        for (FeedItem item : FeedItem.CHUNK_CODEC.decode(chunk)) {
            itemCount++;
            switch (item) {
                case FeedItem.DeliveryChange _ -> throw new AssertionError("a removal has the item " + item);
                case FeedItem.Compensation compensation -> {
                    operationCount += compensation.operations().size();
                    getFields(compensation.key()).put(compensation.field(), compensation);
                }
                case FeedItem.Extension extension -> extend(extension);
                case FeedItem.Withdrawal(String key, String field) -> {
                    assertThat(getFields(key).remove(field)).isNotNull();
                    compensationsByKey.remove(key, Map.of());
                }
                case FeedItem.CallEmits _, FeedItem.CallEmitsWithdrawal _ ->
                    throw new AssertionError("the tracer sends no emits of calls");
                case FeedItem.MemberEffect effect ->
                    assertThat(effects.put(effect.effectId(), effect.requestId()))
                            .isNull();
            }
        }
    }

    List<FeedItem.Compensation> getCompensations() {
        return compensationsByKey.values().stream()
                .flatMap(fields -> fields.values().stream())
                .toList();
    }

    private void extend(FeedItem.Extension extension) {
        FeedItem.Compensation previous =
                Objects.requireNonNull(getFields(extension.key()).get(extension.field()));
        operationCount += extension.operations().size();
        List<FeedItem.OperationCall> operations = new ArrayList<>(previous.operations());
        operations.addAll(extension.operations());
        getFields(extension.key())
                .put(
                        extension.field(),
                        new FeedItem.Compensation(
                                extension.key(),
                                extension.field(),
                                extension.expectedVersion(),
                                previous.base(),
                                operations,
                                extension.realBytes()));
    }

    private Map<String, FeedItem.Compensation> getFields(String key) {
        return compensationsByKey.computeIfAbsent(key, _ -> new TreeMap<>());
    }
}
