package dev.untaint.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class VoteRequestsTest {
    @Test
    void abortsOnlyTheOpenRequestsOfEarlierTerms() throws IOException {
        var requests = new VoteRequests();
        try (var earlier = new Socket();
                var equal = new Socket();
                var answered = new Socket()) {
            requests.addRequest(earlier, 1);
            requests.addRequest(equal, 2);
            requests.addRequest(answered, 1);
            requests.removeRequest(answered);

            requests.abortRequestsBefore(2);

            assertThat(Stream.of(earlier, equal, answered).map(Socket::isClosed))
                    .containsExactly(true, false, false);
        }
    }
}
