package dev.untaint.oracle.replay;

import dev.untaint.oracle.Check;
import dev.untaint.oracle.Value;
import dev.untaint.oracle.Violations;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** The live executions of all commands, encoded. A pass decodes a request only while it runs. */
final class Originals {
    /** The records of one request. */
    static final class Entry {
        final Request request;
        Order firstOrder = Order.LAST;
        long lastTimestamp = Long.MIN_VALUE;
        /** False if a crash has lost every record of its root call. */
        boolean hasRoot;
        /** The epoch of the last step of its root call. */
        int endEpoch = Integer.MAX_VALUE;

        private byte[] bytes = {};
        private int length;

        private Entry(Request request) {
            this.request = request;
        }

        boolean isRunningAt(int cutoverEpoch) {
            return hasRoot && endEpoch >= cutoverEpoch;
        }
    }

    final Causes causes = new Causes();

    /** The aborted steps that have run again, in the order of each key. Each has only reads. */
    final List<RecordedStep> supersededSteps = new ArrayList<>();

    private final StepCodec codec = new StepCodec();
    private final Long2ObjectMap<Entry> entries = new Long2ObjectOpenHashMap<>();

    private final List<Entry> rootRequests = new ArrayList<>();

    // By the number of the step, which counts them as they were added.
    private final List<Entry> stepEntries = new ArrayList<>();
    private final IntArrayList stepOffsets = new IntArrayList();
    private final List<Map<String, Value>> stepReadFields = new ArrayList<>();

    /**
     * A pass starts a request by itself if it {@code isRoot}, and otherwise when it is sent. Returns the step's
     * number.
     */
    int addStep(RecordedStep step, boolean isRoot) {
        Request request = step.request();
        Entry entry = entries.get(request.id());
        if (entry == null) {
            entry = new Entry(new Request(
                    request.id(), request.senderId(), codec.internString(request.principal()), request.traceId()));
            entries.put(request.id(), entry);
            if (isRoot) {
                rootRequests.add(entry);
            }
        }
        codec.writeNumber(stepEntries.size());
        codec.writeStep(step);
        byte[] bytes = codec.takeBytes();
        stepEntries.add(entry);
        stepOffsets.add(entry.length);
        stepReadFields.add(Map.of());
        entry.bytes = ByteArrays.grow(entry.bytes, entry.length + bytes.length);
        System.arraycopy(bytes, 0, entry.bytes, entry.length, bytes.length);
        entry.length += bytes.length;
        entry.firstOrder = entry.firstOrder.isAfter(step.order()) ? step.order() : entry.firstOrder;
        entry.lastTimestamp = Math.max(entry.lastTimestamp, step.order().timestamp());
        entry.hasRoot |= step.callPath().isEmpty();
        if (step.end() != null && step.callPath().isEmpty()) {
            entry.endEpoch = step.order().epoch();
        }
        return stepEntries.size() - 1;
    }

    /** Threads may call this at once for different steps. */
    void setReadFields(int stepNumber, Map<String, Value> fields) {
        stepReadFields.set(stepNumber, fields);
    }

    long getStepCount() {
        return stepEntries.size();
    }

    Collection<Entry> getEntries() {
        return entries.values();
    }

    /** Returns null if the request has no step before the cutover of {@code epoch}. */
    @Nullable Entry findEntry(long requestId, int epoch) {
        Entry entry = entries.get(requestId);
        return entry != null && entry.firstOrder.epoch() < epoch ? entry : null;
    }

    /** Returns the requests that a pass starts by itself, in the order of their first steps. */
    List<Entry> listRootRequests() {
        return rootRequests.stream()
                .sorted(Comparator.comparing(entry -> entry.firstOrder))
                .toList();
    }

    /** Passes each step and its number to {@code action}. Those of one key are in order. */
    void forEachStep(ObjIntConsumer<RecordedStep> action) {
        for (int number = 0; number < stepEntries.size(); number++) {
            Entry entry = stepEntries.get(number);
            ByteBuffer input = ByteBuffer.wrap(entry.bytes).position(stepOffsets.getInt(number));
            StepCodec.readInt(input);
            action.accept(codec.readStep(entry.request, input), number);
        }
    }

    /** Applies the live steps of {@code epoch} to {@code state}, and keeps what they read, which no record has. */
    void applyEpoch(int epoch, State state, Violations violations) {
        forEachStep((step, number) -> {
            if (step.order().epoch() != epoch) {
                return;
            }
            Key key = step.target().key();
            KeyOverlay overlay = state.createOverlay(key);
            setReadFields(number, state.copyFields(key, step.actions()));
            for (Action action : step.actions()) {
                if (action instanceof Action.Write && overlay.runAction(action).equals(false)) {
                    violations.add(Check.HISTORY, action + " does not apply in " + step);
                }
            }
            overlay.getWrites().forEach((field, value) -> state.writeField(key, field, value));
        });
    }

    /** Returns the root call, as far as it had run at the cutover of {@code epoch}. */
    CallTrace decodeOriginal(Entry entry, int epoch) {
        OriginalBuilder builder = new OriginalBuilder();
        for (ByteBuffer input = ByteBuffer.wrap(entry.bytes, 0, entry.length); input.hasRemaining(); ) {
            int number = StepCodec.readInt(input);
            RecordedStep step = codec.readStep(entry.request, input);
            if (step.order().epoch() < epoch) {
                builder.addStep(step, stepReadFields.get(number));
            }
        }
        return builder.build();
    }
}
