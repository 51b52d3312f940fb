package dev.untaint.api;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;

/**
 * The stored form of a string: UTF-8, with three bytes for an unpaired surrogate as for any other 16-bit code point
 * (WTF-8). The JDK's encoder would store a question mark, and refusing it would make an {@link Operation} partial.
 */
public final class Utf8 {
    private static final byte SURROGATE_LEAD_BYTE = (byte) 0xED;

    private Utf8() {}

    /** Returns the index of the first unpaired surrogate from {@code startIndex} on, or -1. */
    public static int findUnpairedSurrogate(String text, int startIndex) {
        for (int index = startIndex; index < text.length(); index++) {
            if (Character.isSurrogate(text.charAt(index))) {
                if (!Character.isSupplementaryCodePoint(text.codePointAt(index))) {
                    return index;
                }
                index++;
            }
        }
        return -1;
    }

    static byte[] encode(String text) {
        int index = findUnpairedSurrogate(text, 0);
        if (index < 0) {
            return text.getBytes(StandardCharsets.UTF_8);
        }
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        int start = 0;
        for (; index >= 0; index = findUnpairedSurrogate(text, start)) {
            output.writeBytes(text.substring(start, index).getBytes(StandardCharsets.UTF_8));
            output.write(SURROGATE_LEAD_BYTE);
            output.write(0x80 | ((text.charAt(index) >> 6) & 0x3F));
            output.write(0x80 | (text.charAt(index) & 0x3F));
            start = index + 1;
        }
        output.writeBytes(text.substring(start).getBytes(StandardCharsets.UTF_8));
        return output.toByteArray();
    }

    /** Any other invalid sequence becomes U+FFFD. */
    static String decode(byte[] bytes) {
        String text = new String(bytes, StandardCharsets.UTF_8);
        if (text.indexOf('\uFFFD') < 0) {
            return text;
        }
        StringBuilder output = new StringBuilder();
        int start = 0;
        for (int index = 0; index + 2 < bytes.length; index++) {
            if (bytes[index] == SURROGATE_LEAD_BYTE
                    && (bytes[index + 1] & 0xE0) == 0xA0
                    && (bytes[index + 2] & 0xC0) == 0x80) {
                output.append(new String(bytes, start, index - start, StandardCharsets.UTF_8))
                        .append((char) (0xD000 | ((bytes[index + 1] & 0x3F) << 6) | (bytes[index + 2] & 0x3F)));
                start = index + 3;
            }
        }
        return output.append(new String(bytes, start, bytes.length - start, StandardCharsets.UTF_8))
                .toString();
    }
}
