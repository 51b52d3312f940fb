package dev.untaint.core.replay.call;

import dev.untaint.core.record.Timestamps;
import dev.untaint.core.replay.model.StepOrder;
import dev.untaint.core.replay.read.ReplayContext;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Computes the orders that child requests inherit from their sends. All elements of a tie path fit in an int. */
final class ChildOrders {
    /** In a tie path, this follows all steps of a request, and precedes the position of a send within it. */
    private static final long AFTER_REQUEST = 1 << 30;

    /** Starts the tie path of a delayed child, which so follows all other steps with its timestamp. */
    private static final long DELAYED = AFTER_REQUEST + 1;

    /** In a tie path, this and the index of the send end the position of a child request. */
    private static final long SEND = -1;

    /** Each period of a recurring job extends its tie path. Beyond this length, its sender's id breaks the ties. */
    private static final int MAX_DELAYED_PATH_LENGTH = 96;

    private static final int DIGIT_BITS = 21;
    private static final int DIGIT_COUNT = 3;

    private ChildOrders() {}

    /** Returns the order that follows the request of the send at {@code order}, whose call has {@code position}. */
    static StepOrder computeStart(StepOrder order, long[] position, int stepIndex, int opIndex) {
        LongArrayList path = new LongArrayList(position);
        int sendIndex = path.lastIndexOf(SEND);
        path.add(sendIndex < 0 ? 0 : sendIndex + 2, AFTER_REQUEST);
        return StepWalk.inherit(order, path.toLongArray(), stepIndex, SEND, opIndex);
    }

    /** Returns when a child with a delay is due. Those with one due timestamp run in the order of their sends. */
    static StepOrder computeDue(ReplayContext context, long senderId, StepOrder start, long delayMillis) {
        LongArrayList sendPath = new LongArrayList(start.tiePath());
        LongArrayList path = LongArrayList.of(DELAYED);
        addDigits(path, Long.MAX_VALUE - delayMillis);
        if (sendPath.size() > MAX_DELAYED_PATH_LENGTH) {
            sendPath.removeElements(0, sendPath.lastIndexOf(AFTER_REQUEST));
            addDigits(path, senderId);
        }
        path.addAll(sendPath);
        long timestamp = Timestamps.addMillis(start.timestamp(), delayMillis);
        return new StepOrder(context.earlier.findEpochAt(timestamp, start.epoch()), timestamp, path.toLongArray());
    }

    private static void addDigits(LongArrayList path, long number) {
        for (int index = DIGIT_COUNT - 1; index >= 0; index--) {
            path.add((number >>> (index * DIGIT_BITS)) & ((1 << DIGIT_BITS) - 1));
        }
    }
}
