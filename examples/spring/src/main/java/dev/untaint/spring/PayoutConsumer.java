package dev.untaint.spring;

import dev.untaint.api.UntaintException;
import dev.untaint.runtime.Caller;
import dev.untaint.runtime.EmbeddedShard;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns each payout message into a command. Kafka delivers at least once, so the effect's id is the idempotency key.
 * That lasts only 24 hours, so each message is committed by itself, and none that is refused delays the others.
 */
record PayoutConsumer(EmbeddedShard shard, String servers) {
    /** Has the messages that no repetition would credit, for a person. */
    static final String DEAD_LETTER_TOPIC = "payouts-refused";

    private static final Logger LOG = LoggerFactory.getLogger(PayoutConsumer.class);

    /** After an exception, a further call continues from the committed offsets. */
    void consumeTopic() throws ExecutionException, InterruptedException {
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
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new ByteArrayDeserializer());
                var producer = new KafkaProducer<>(
                        Map.<String, Object>of("bootstrap.servers", servers),
                        new StringSerializer(),
                        new ByteArraySerializer())) {
            consumer.subscribe(List.of(PayoutsApplication.TOPIC));
            while (!Thread.currentThread().isInterrupted()) {
                for (ConsumerRecord<String, byte[]> message : consumer.poll(Duration.ofSeconds(1))) {
                    String refusal = creditPayout(message);
                    if (refusal != null) {
                        LOG.error(
                                "moving the message at offset {} to {}: {}",
                                message.offset(),
                                DEAD_LETTER_TOPIC,
                                refusal);
                        producer.send(new ProducerRecord<>(
                                        DEAD_LETTER_TOPIC, null, message.key(), message.value(), message.headers()))
                                .get();
                    }
                    consumer.commitSync(Map.of(
                            new TopicPartition(message.topic(), message.partition()),
                            new OffsetAndMetadata(message.offset() + 1)));
                }
            }
        }
    }

    /** Returns why {@code message} is refused for good, or null. It throws if the message must be repeated. */
    private @Nullable String creditPayout(ConsumerRecord<String, byte[]> message) {
        String effectId = findHeader(message, PayoutsApplication.EFFECT_ID_HEADER);
        String cause = findHeader(message, EmbeddedShard.CAUSE_HEADER);
        byte[] cents = message.value();
        if (effectId == null || cause == null || message.key() == null || cents == null || cents.length != Long.BYTES) {
            return "it lacks a header, its key, or a value of 8 bytes";
        }
        try {
            shard.call(
                    new Caller("payout-consumer", null, null, effectId, cause),
                    LedgerApplication.CREDIT,
                    message.key(),
                    ByteBuffer.wrap(cents).getLong());
            return null;
        } catch (UntaintException error) {
            return switch (error.code()) {
                case REQUEST_UNDONE -> {
                    LOG.info("dropped the payout {}, which a repair has undone", effectId);
                    yield null;
                }
                case INVALID_REQUEST, HANDLER_FAILED -> error.toString();
                case PRINCIPAL_CONTAINED, OVERLOADED, UNAVAILABLE, OUTCOME_UNKNOWN -> throw error;
            };
        }
    }

    private static @Nullable String findHeader(ConsumerRecord<?, ?> message, String name) {
        Header header = message.headers().lastHeader(name);
        return header == null || header.value() == null ? null : new String(header.value(), StandardCharsets.UTF_8);
    }
}
