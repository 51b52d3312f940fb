package dev.untaint.testkit;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;

/** An admin call on a socket of its own, for tests that choose the HTTP version or the timing of its parts. */
final class RawAdminCall implements AutoCloseable {
    private static final int TIMEOUT_MILLIS = 60_000;

    private final Socket socket;

    /** Sends the request line and the headers. */
    RawAdminCall(URI adminUrl, String requestLine, String token, int bodyLength) throws IOException {
        socket = new Socket(adminUrl.getHost(), adminUrl.getPort());
        socket.setSoTimeout(TIMEOUT_MILLIS);
        sendText(String.join(
                "\r\n",
                requestLine,
                "Host: localhost",
                "Connection: close",
                "Authorization: Bearer " + token,
                "Content-Length: " + bodyLength,
                "",
                ""));
    }

    void sendText(String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
    }

    /** After {@code Expect: 100-continue}, waits until the server has authenticated the call and reads its body. */
    void awaitContinue() throws IOException {
        String expected = "HTTP/1.1 100 Continue\r\n\r\n";
        String response =
                new String(socket.getInputStream().readNBytes(expected.length()), StandardCharsets.ISO_8859_1);
        if (!response.equals(expected)) {
            throw new IOException("expected the status 100, but got " + response + readResponse());
        }
    }

    /** Waits until the response has begun. */
    String readPrefix(int byteCount) throws IOException {
        return new String(socket.getInputStream().readNBytes(byteCount), StandardCharsets.ISO_8859_1);
    }

    /** To the server, this is the same as a closed connection. */
    void closeOutput() throws IOException {
        socket.shutdownOutput();
    }

    /** Returns all that arrives until the connection ends. */
    String readResponse() throws IOException {
        return new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1);
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
