package dev.untaint.shard.repair;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.repair.FeedItem.Compensation;
import dev.untaint.model.step.ServiceCode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One chunk of a feed, and the results of its operations. One thread uses it at a time. */
final class DecodedChunk {
    /** Identifies a field. */
    record FieldId(String key, String field) {}

    /** What the feed holds for a field. Both components are null if it holds nothing. */
    record FieldState(@Nullable Compensation compensation, CleanValues.@Nullable EvaluationException failure) {
        static final FieldState NONE = new FieldState(null, null);
    }

    /** The result of an item. The chunk has the state's compensation at {@code offset}, unless that is -1. */
    record Change(FieldId id, FieldState state, int offset) {}

    final byte[] bytes;
    final List<FeedItem.EffectItem> effects = new ArrayList<>();
    final List<FeedItem.DeliveryChange> deliveries = new ArrayList<>();

    /** The compensations that need no evaluation. */
    final List<Compensation> values = new ArrayList<>();

    private final List<FeedItem> items = new ArrayList<>();
    private final int[] offsets;
    private boolean needsEvaluation;

    /** {@code bytes} are in the format of {@link FeedItem#CHUNK_CODEC}. */
    DecodedChunk(byte[] bytes) {
        this.bytes = bytes;
        ByteReader reader = new ByteReader(bytes);
        offsets = new int[reader.readLength()];
        for (int remaining = offsets.length; remaining > 0; remaining--) {
            offsets[items.size()] = reader.getPosition();
            FeedItem item = EncodedCompensations.ITEM_CODEC.read(reader);
            if (item instanceof FeedItem.EffectItem effect) {
                effects.add(effect);
            } else if (item instanceof FeedItem.DeliveryChange delivery) {
                deliveries.add(delivery);
            } else if (item instanceof Compensation compensation && !CleanValues.needsEvaluation(compensation)) {
                items.add(item);
                values.add(compensation);
            } else {
                items.add(item);
                needsEvaluation |= !(item instanceof FeedItem.Withdrawal);
            }
        }
    }

    /** Returns whether {@link #evaluate} runs the service's code, which can take any time. */
    boolean needsEvaluation() {
        return needsEvaluation;
    }

    /** If the chunk has only {@link #values} and effects, adds the former to {@code target} and returns true. */
    boolean tryPutValues(StagedCompensations target) {
        for (int index = 0; values.size() == items.size() && index < values.size(); index++) {
            target.putEncoded(values.get(index), bytes, offsets[index]);
        }
        return values.size() == items.size();
    }

    /** Returns one change for each item but the effects, given the feed's {@code earlierStates}. */
    List<Change> evaluate(ServiceCode code, Function<FieldId, FieldState> earlierStates) {
        List<Change> changes = new ArrayList<>(items.size());
        Map<FieldId, FieldState> states = new HashMap<>();
        for (FeedItem item : items) {
            Change change = switch (item) {
                case Compensation compensation -> {
                    FieldId id = new FieldId(compensation.key(), compensation.field());
                    yield CleanValues.needsEvaluation(compensation)
                            ? new Change(id, evaluateCompensation(code, compensation), -1)
                            : new Change(id, new FieldState(compensation, null), offsets[changes.size()]);
                }
                case FeedItem.Extension extension -> {
                    FieldId id = new FieldId(extension.key(), extension.field());
                    yield new Change(
                            id, evaluateExtension(code, states.computeIfAbsent(id, earlierStates), extension), -1);
                }
                case FeedItem.Withdrawal(String key, String field) ->
                    new Change(new FieldId(key, field), FieldState.NONE, -1);
                case FeedItem.EffectItem _, FeedItem.DeliveryChange _ ->
                    throw new IllegalStateException(item + " changes no field");
            };
            changes.add(change);
            if (needsEvaluation) {
                states.put(change.id(), change.state());
            }
        }
        return changes;
    }

    private static FieldState evaluateExtension(ServiceCode code, FieldState previous, FeedItem.Extension extension) {
        if (previous.failure() != null) {
            return previous;
        }
        if (previous.compensation() == null) {
            throw new IllegalStateException(
                    "the feed extends field " + extension.field() + ", which has no compensation");
        }
        return evaluateCompensation(
                code,
                new Compensation(
                        extension.key(),
                        extension.field(),
                        extension.expectedVersion(),
                        previous.compensation().base(),
                        extension.operations(),
                        extension.realBytes()));
    }

    private static FieldState evaluateCompensation(ServiceCode code, Compensation compensation) {
        try {
            return new FieldState(CleanValues.evaluate(code, compensation), null);
        } catch (CleanValues.EvaluationException failure) {
            return new FieldState(null, failure);
        }
    }
}
