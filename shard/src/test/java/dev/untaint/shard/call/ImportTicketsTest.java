package dev.untaint.shard.call;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ImportTicketsTest {
    private final ImportTickets tickets = new ImportTickets();

    @Test
    void ticketWritesExactlyTheKeysThatNoLaterOneHasWritten() {
        Random random = new Random(1);
        Map<String, Long> lastWriters = new HashMap<>();
        long lastId = 1;
        tickets.openTicket(lastId, Integer.MAX_VALUE, 0);
        for (int count = 0; count < 5_000; count++) {
            if (random.nextInt(20) == 0) {
                tickets.openTicket(++lastId, Integer.MAX_VALUE, 0);
            }
            long id = Math.max(1, lastId - random.nextInt(5));
            String key = "key-" + random.nextInt(30);
            boolean isLatest = id >= lastWriters.getOrDefault(key, 0L);

            assertThat(tickets.claimKey(id, key, 0)).isEqualTo(isLatest);
            lastWriters.merge(key, id, Math::max);
        }
    }

    @Test
    void refusesATicketThatIsUnknownIdleOrUsedUp() {
        tickets.openTicket(1, 2, 0);
        tickets.openTicket(2, 1, 0);
        tickets.endKeys(2, 1);

        assertThat(tickets.claimKey(3, "a", 0)).isFalse();
        assertThat(tickets.claimKey(2, "a", 0)).isFalse();
        assertThat(tickets.claimKey(1, "a", ImportTickets.IDLE_TIMEOUT_MILLIS)).isTrue();
        assertThat(tickets.claimKey(1, "b", 2 * ImportTickets.IDLE_TIMEOUT_MILLIS + 1))
                .isFalse();
    }
}
