package dev.untaint.protocol.task;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RecordedOutput;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ReplyShiftTest {
    @Test
    void movesTheIntegerThatHasFollowedTheInput() {
        String lastReply = "{\"id\":7,\"total\":105}";
        ReplyShift shift = findShift("[3,20]", "{\"id\":7,\"total\":100}", "[3,25]", lastReply);
        var range = new GuessRange();
        range.addRealValue(-5);

        RecordedOutput predicted =
                Objects.requireNonNull(shift).predictReply(createReply(lastReply), "[3,-90]".getBytes(UTF_8), range);

        assertEquals("{\"id\":7,\"total\":-10}", new String(predicted.body(), UTF_8));
    }

    @Test
    void findsNoShiftIfTheReplyMovesOtherwise() {
        assertNull(findShift("20", "100", "25", "100"));
        assertNull(findShift("20", "100", "25", "115"));
    }

    @Test
    void findsNoShiftInBinaryData() {
        assertNull(findShift("\0\0a1", "\0\0b5", "\0\0a2", "\0\0b6"));
    }

    private static @Nullable ReplyShift findShift(
            String firstInput, String firstReply, String secondInput, String secondReply) {
        return ReplyShift.findShift(
                ReplyShift.parseNumbers(firstInput.getBytes(UTF_8)),
                createReply(firstReply),
                ReplyShift.parseNumbers(secondInput.getBytes(UTF_8)),
                createReply(secondReply));
    }

    private static RecordedOutput createReply(String body) {
        return new RecordedOutput(Outcome.OK, body.getBytes(UTF_8));
    }
}
