package dev.untaint.analysis.replay.call;

import dev.untaint.analysis.replay.read.ReplayContext;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.replay.StepOrder;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Computes the orders that child requests inherit from their sends. All elements of a tie path fit in an int. */
final class ChildOrders {
    /** In a tie path, this follows all steps of a request, and precedes the position of a send within it. */
    private static final long AFTER_REQUEST = 1 << 30;

    /** Starts the tie path of a delayed child, which so follows all other steps with its timestamp. */
    private static final long DELAYED = AFTER_REQUEST + 1;

    /** In a tie path, this and the index of the send end the position of a child request. */
    private static final long SEND = -1;

    /** A run of equal delays has {@link #DELAYED}, the digits of the delay, and a count. */
    private static final int RUN_LENGTH = 5;

    private static final int MAX_RUN_COUNT = 8;

    /** A position keeps at least this many elements at each end, and loses this many at a time. */
    private static final int KEPT_LENGTH = StepOrder.MIN_OMISSION_INDEX;

    private static final int DIGIT_BITS = 21;
    private static final int DIGIT_COUNT = StepOrder.OMISSION_LENGTH - 1;

    private ChildOrders() {}

    /** Returns the order that follows the request of the send at {@code order}, whose call has {@code position}. */
    static StepOrder computeStart(StepOrder order, long[] position, int stepIndex, int opIndex) {
        LongArrayList path = new LongArrayList(position);
        int sendIndex = path.lastIndexOf(SEND);
        path.add(sendIndex < 0 ? 0 : sendIndex + 2, AFTER_REQUEST);
        return StepSchedule.inherit(order, path.toLongArray(), stepIndex, SEND, opIndex);
    }

    /**
     * Returns when a child with a delay is due. Those with one due timestamp run in the order of their sends. So the
     * tie path has the delays of its ancestors, the latest first, and then its position in program order.
     */
    static StepOrder computeDue(ReplayContext context, StepOrder start, long delayMillis) {
        LongArrayList path = new LongArrayList(start.tiePath());
        prependDelay(path, delayMillis);

        int index = 0;
        while (path.getLong(index) == DELAYED) {
            index += RUN_LENGTH;
        }
        if (index > MAX_RUN_COUNT * RUN_LENGTH) {
            index -= RUN_LENGTH;
            omitElements(path, index, index + RUN_LENGTH, RUN_LENGTH);
        }
        index += getOmissionLength(path, index) + KEPT_LENGTH;
        while (path.size() > index + StepOrder.OMISSION_LENGTH + 2 * KEPT_LENGTH) {
            omitElements(path, index, index, KEPT_LENGTH);
        }

        long timestamp = Timestamps.addMillis(start.timestamp(), delayMillis);
        return new StepOrder(context.earlier.findEpochAt(timestamp, start.epoch()), timestamp, path.toLongArray());
    }

    /** A run's count rises with its length if a lesser element follows the run, and falls otherwise. */
    private static void prependDelay(LongArrayList path, long delayMillis) {
        LongArrayList run = LongArrayList.of(DELAYED);
        addDigits(run, Long.MAX_VALUE - delayMillis);
        int comparison = path.subList(0, Math.min(path.size(), run.size())).compareTo(run);
        if (comparison == 0) {
            long count = path.getLong(run.size());
            path.set(run.size(), count < AFTER_REQUEST / 2 ? count + 1 : count - 1);
        } else {
            run.add(comparison < 0 ? 1 : AFTER_REQUEST - 1);
            path.addAll(0, run);
        }
    }

    /** Replaces {@code count} elements from {@code index}, and the omission at {@code omissionIndex}, with a digest. */
    private static void omitElements(LongArrayList path, int index, int omissionIndex, int count) {
        int endIndex = index + count + getOmissionLength(path, omissionIndex);
        long digest = 0;
        for (long element : path.subList(index, endIndex)) {
            digest = HashCommon.murmurHash3(digest + element + 2);
        }
        LongArrayList omission = LongArrayList.of(StepOrder.OMISSION);
        addDigits(omission, digest);
        path.removeElements(index, endIndex);
        path.addAll(index, omission);
    }

    private static int getOmissionLength(LongArrayList path, int index) {
        return path.getLong(index) == StepOrder.OMISSION ? StepOrder.OMISSION_LENGTH : 0;
    }

    private static void addDigits(LongArrayList path, long number) {
        for (int index = DIGIT_COUNT - 1; index >= 0; index--) {
            path.add((number >>> (index * DIGIT_BITS)) & ((1 << DIGIT_BITS) - 1));
        }
    }
}
