package dev.untaint.protocol.task;

import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RecordedOutput;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The observation that a decimal integer in a callee's reply moves by as much as one in its input, as a running total
 * does. It predicts the reply to another input. The engine validates each prediction.
 *
 * @param inputIndex among the integers of the input
 * @param replyIndex among those of the reply
 * @param inputNumber that integer in the input of the last reply
 */
public record ReplyShift(int inputIndex, int replyIndex, long inputNumber) {
    /** Only this prefix of an input or a reply is searched, and only for this many integers. */
    private static final int MAX_BYTES = 1 << 10;

    private static final int MAX_NUMBERS = 32;

    /** The sum of three such integers does not overflow. */
    private static final int MAX_DIGITS = 18;

    private record Token(int start, int end, long value) {}

    /** Returns the first integers of {@code text}. */
    public static long[] parseNumbers(byte[] text) {
        return listTokens(text).stream().mapToLong(Token::value).toArray();
    }

    /** Returns the shift that turns the first reply into the second, or null. An input is its integers. */
    public static @Nullable ReplyShift findShift(
            long[] firstInput, RecordedOutput firstReply, long[] secondInput, RecordedOutput secondReply) {
        if (firstReply.outcome() != Outcome.OK || secondReply.outcome() != Outcome.OK) {
            return null;
        }
        long[] before = parseNumbers(firstReply.body());
        long[] after = parseNumbers(secondReply.body());
        for (int replyIndex = 0; replyIndex < Math.min(before.length, after.length); replyIndex++) {
            long delta = after[replyIndex] - before[replyIndex];
            for (int index = 0; delta != 0 && index < Math.min(firstInput.length, secondInput.length); index++) {
                if (secondInput[index] - firstInput[index] == delta) {
                    return new ReplyShift(index, replyIndex, secondInput[index]);
                }
            }
        }
        return null;
    }

    /** Returns the reply that is expected for {@code input}, or {@code lastReply} if {@code range} excludes that. */
    public RecordedOutput predictReply(RecordedOutput lastReply, byte[] input, GuessRange range) {
        long[] numbers = parseNumbers(input);
        byte[] body = lastReply.body();
        List<Token> tokens = listTokens(body);
        if (inputIndex >= numbers.length || replyIndex >= tokens.size() || numbers[inputIndex] == inputNumber) {
            return lastReply;
        }
        Token token = tokens.get(replyIndex);
        long guess = token.value + numbers[inputIndex] - inputNumber;
        if (!range.allowsGuess(guess)) {
            return lastReply;
        }
        var shifted = new ByteArrayOutputStream(body.length + MAX_DIGITS);
        shifted.write(body, 0, token.start);
        shifted.writeBytes(Long.toString(guess).getBytes(StandardCharsets.US_ASCII));
        shifted.write(body, token.end, body.length - token.end);
        return new RecordedOutput(lastReply.outcome(), shifted.toByteArray());
    }

    private static List<Token> listTokens(byte[] text) {
        if (!isText(text)) {
            return List.of();
        }
        List<Token> tokens = new ArrayList<>();
        for (int start = 0; start < Math.min(text.length, MAX_BYTES) && tokens.size() < MAX_NUMBERS; start++) {
            int end = start;
            long value = 0;
            for (; end < text.length && text[end] >= '0' && text[end] <= '9'; end++) {
                value = 10 * value + text[end] - '0';
            }
            if (end > start && end - start <= MAX_DIGITS) {
                boolean isNegative = start > 0 && text[start - 1] == '-';
                tokens.add(isNegative ? new Token(start - 1, end, -value) : new Token(start, end, value));
            }
            start = end;
        }
        return tokens;
    }

    /** In binary data a digit is a coincidence, and another in its position may not decode. */
    private static boolean isText(byte[] bytes) {
        for (int index = 0; index < Math.min(bytes.length, MAX_BYTES); index++) {
            if (bytes[index] >= 0 && bytes[index] < '\t') {
                return false;
            }
        }
        return true;
    }
}
