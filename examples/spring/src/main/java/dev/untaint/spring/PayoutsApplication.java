package dev.untaint.spring;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.untaint.api.CommandRef;
import dev.untaint.api.EffectType;
import dev.untaint.api.Field;
import dev.untaint.api.HandlerOption;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import dev.untaint.runtime.EmbeddedShard;
import jakarta.servlet.http.HttpServletRequest;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.LongSerializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.http.ResponseEntity;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.PutMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RestController;

/** Computes each sale's payout from the seller's rate, and publishes it to Kafka with its cause. */
@RestController
@EnableAutoConfiguration
@Import(UntaintBridge.class)
public class PayoutsApplication {
    /** What a seller gets for one sale. */
    public record Payout(String sellerId, long cents) {}

    static final String TOPIC = "payouts";
    static final String EFFECT_ID_HEADER = "Effect-Id";

    private static final Field<Long> RATE_PERCENT = Field.int64("rate_percent");
    private static final Field<Long> TOTAL = Field.int64("total");
    private static final EffectType<Payout> PAYOUT = new EffectType<>("payout", Payout.class);
    private static final CommandRef<Long, Void> SET_RATE = CommandRef.of("payouts", "set_rate", Long.class);
    private static final CommandRef<Long, Void> SELL = CommandRef.of("payouts", "sell", Long.class);
    private static final QueryRef<Void, Long> GET_TOTAL = QueryRef.of("payouts", "get_total", Long.class);

    private final UntaintBridge untaint;

    PayoutsApplication(UntaintBridge untaint) {
        this.untaint = untaint;
    }

    public static void main(String[] arguments) {
        SpringApplication.run(PayoutsApplication.class, arguments);
    }

    @Bean
    static Producer<String, Long> createProducer(@Value("${kafka.servers}") String servers) {
        return new KafkaProducer<>(Map.of("bootstrap.servers", servers), new StringSerializer(), new LongSerializer());
    }

    @Bean
    static Service createService(Producer<String, Long> producer) {
        return Service.named("payouts")
                .voidCommand(SET_RATE, (context, percent) -> context.set(RATE_PERCENT, percent), HandlerOption.PUBLIC)
                .voidCommand(
                        SELL,
                        (context, priceCents) -> {
                            long cents = priceCents * context.getOrDefault(RATE_PERCENT, 0L) / 100;
                            context.add(TOTAL, cents);
                            context.emit(PAYOUT, new Payout(context.key(), cents));
                        },
                        HandlerOption.PUBLIC,
                        HandlerOption.RESUBMITTABLE)
                .query(GET_TOTAL, context -> context.getOrDefault(TOTAL, 0L), HandlerOption.PUBLIC)
                .causalEffect(PAYOUT, (effectId, payout, cause) -> {
                    var message = new ProducerRecord<>(TOPIC, payout.sellerId(), payout.cents());
                    message.headers()
                            .add(EFFECT_ID_HEADER, effectId.getBytes(UTF_8))
                            .add(EmbeddedShard.CAUSE_HEADER, cause.getBytes(UTF_8));
                    producer.send(message).get();
                })
                .build();
    }

    @PutMapping("/sellers/{id}/rate")
    ResponseEntity<Void> setRate(HttpServletRequest request, @PathVariable String id, @RequestBody long percent) {
        return untaint.call(request, SET_RATE, id, percent);
    }

    @PostMapping("/sellers/{id}/sales")
    ResponseEntity<Void> addSale(HttpServletRequest request, @PathVariable String id, @RequestBody long priceCents) {
        return untaint.call(request, SELL, id, priceCents);
    }

    @GetMapping("/sellers/{id}/total")
    ResponseEntity<Long> getTotal(HttpServletRequest request, @PathVariable String id) {
        return untaint.call(request, GET_TOTAL, id, null);
    }
}
