package dev.untaint.oracle.replay;

import dev.untaint.oracle.OperationEvaluator;
import dev.untaint.oracle.Value;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.objects.Object2ObjectArrayMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The reads and writes of all recorded steps of one key, encoded. Any thread may read it once it is complete. */
final class KeyLog {
    /** The step number of a step whose request is outside the scope. */
    static final int UNSCOPED = -1;

    final Key key;
    boolean hasScopedStep;

    private final StepCodec codec;
    private byte[] bytes = {};
    private int length;
    private long lastTimestamp;

    KeyLog(Key key, StepCodec codec) {
        this.key = key;
        this.codec = codec;
    }

    /** {@code stepNumber} is that of {@link Originals}, or {@link #UNSCOPED}. */
    void addStep(int stepNumber, Order order, List<Action> actions) {
        List<Action> accesses = new ArrayList<>(actions);
        accesses.removeIf(action -> action instanceof Action.Send || action instanceof Action.Emit);
        byte[] encoded = codec.encodeActions(accesses, order.epoch(), order.timestamp() - lastTimestamp, stepNumber);
        bytes = ByteArrays.grow(bytes, length + encoded.length);
        System.arraycopy(encoded, 0, bytes, length, encoded.length);
        length += encoded.length;
        lastTimestamp = order.timestamp();
        hasScopedStep |= stepNumber != UNSCOPED;
    }

    /** The key at a position of its log, in both histories. A pass writes the scoped steps into the corrected one. */
    final class Cursor {
        final Map<String, Value> recorded = new Object2ObjectArrayMap<>();
        final Map<String, Value> corrected = new Object2ObjectArrayMap<>();

        /** Describes the first step outside the scope that observes a difference between the histories. */
        @Nullable String difference;

        private final OperationEvaluator evaluator;
        private final @Nullable Originals originals;
        private int offset;
        private long timestamp;

        /** {@code originals}, if present, gets what each scoped step has read. */
        Cursor(OperationEvaluator evaluator, @Nullable Originals originals) {
            this.evaluator = evaluator;
            this.originals = originals;
        }

        /** Applies the steps before {@code end}. */
        Cursor advanceTo(Order end) {
            for (ByteBuffer input = ByteBuffer.wrap(bytes, offset, length - offset); input.hasRemaining(); ) {
                Order order = new Order(StepCodec.readInt(input), timestamp + StepCodec.readLong(input));
                if (!end.isAfter(order)) {
                    break;
                }
                applyStep(order, StepCodec.readInt(input), codec.decodeActions(input));
                timestamp = order.timestamp();
                offset = input.position();
            }
            return this;
        }

        private void applyStep(Order order, int stepNumber, List<Action> actions) {
            if (stepNumber != UNSCOPED) {
                if (originals != null) {
                    originals.setReadFields(
                            stepNumber, new KeyOverlay(key.service(), recorded, evaluator).copyReadFields(actions));
                }
                applyActions(recorded, actions);
                return;
            }
            List<Object> observations = applyActions(corrected, actions);
            if (order.epoch() == 0 && !applyActions(recorded, actions).equals(observations) && difference == null) {
                difference = actions + " on " + key + " at " + order + " observes " + observations;
            }
        }

        private List<Object> applyActions(Map<String, Value> fields, List<Action> actions) {
            KeyOverlay overlay = new KeyOverlay(key.service(), fields, evaluator);
            List<Object> observations = overlay.runActions(actions);
            overlay.getWrites().forEach((field, value) -> State.putField(fields, field, value));
            return observations;
        }
    }
}
