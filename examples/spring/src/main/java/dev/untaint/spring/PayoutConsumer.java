package dev.untaint.spring;

import dev.untaint.api.ErrorCode;
import dev.untaint.api.UntaintException;
import dev.untaint.runtime.Caller;
import dev.untaint.runtime.EmbeddedShard;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.LongDeserializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns each payout message into a command. Kafka delivers at least once, so the effect's id is the idempotency key.
 */
record PayoutConsumer(EmbeddedShard shard, String servers) {
    private static final Logger LOG = LoggerFactory.getLogger(PayoutConsumer.class);

    /** After an exception, a further call continues from the committed offsets. */
    void consumeTopic() {
        Map<String, Object> settings = Map.of(
                "bootstrap.servers",
                servers,
                "group.id",
                "ledger",
                "auto.offset.reset",
                "earliest",
                "enable.auto.commit",
                false,
                "session.timeout.ms",
                6_000);
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new LongDeserializer())) {
            consumer.subscribe(List.of(PayoutsApplication.TOPIC));
            while (!Thread.currentThread().isInterrupted()) {
                consumer.poll(Duration.ofSeconds(1)).forEach(this::creditPayout);
                consumer.commitSync();
            }
        }
    }

    private void creditPayout(ConsumerRecord<String, Long> message) {
        String effectId = getHeader(message, PayoutsApplication.EFFECT_ID_HEADER);
        var caller =
                new Caller("payout-consumer", null, null, effectId, getHeader(message, EmbeddedShard.CAUSE_HEADER));
        try {
            shard.call(caller, LedgerApplication.CREDIT, message.key(), message.value());
        } catch (UntaintException error) {
            if (error.code() != ErrorCode.REQUEST_UNDONE) {
                throw error;
            }
            LOG.info("dropped the payout {}, which a repair has undone", effectId);
        }
    }

    private static String getHeader(ConsumerRecord<?, ?> message, String name) {
        return new String(message.headers().lastHeader(name).value(), StandardCharsets.UTF_8);
    }
}
