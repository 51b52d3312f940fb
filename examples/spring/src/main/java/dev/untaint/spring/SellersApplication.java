package dev.untaint.spring;

import dev.untaint.api.CommandRef;
import dev.untaint.api.Field;
import dev.untaint.api.HandlerOption;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import jakarta.servlet.http.HttpServletRequest;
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
import org.springframework.web.client.RestClient;

/** Keeps each seller's payout rate and balance. A statement asks the orders service for the number of sales. */
@RestController
@EnableAutoConfiguration
@Import(UntaintBridge.class)
public class SellersApplication {
    /** What a seller has earned. */
    public record Statement(long balanceCents, long saleCount) {}

    private static final Field<Long> RATE_PERCENT = Field.int64("rate_percent");
    private static final Field<Long> BALANCE = Field.int64("balance");
    private static final CommandRef<Long, Void> SET_RATE = CommandRef.of("sellers", "set_rate", Long.class);
    private static final CommandRef<Long, Long> CREDIT = CommandRef.of("sellers", "credit", Long.class, Long.class);
    private static final QueryRef<Void, Statement> GET_STATEMENT =
            QueryRef.of("sellers", "get_statement", Statement.class);

    private final UntaintBridge untaint;

    SellersApplication(UntaintBridge untaint) {
        this.untaint = untaint;
    }

    public static void main(String[] arguments) {
        SpringApplication.run(SellersApplication.class, arguments);
    }

    @Bean
    static Service createService(@Value("${orders.url}") String ordersUrl) {
        RestClient orders = UntaintBridge.createClient(ordersUrl);
        return Service.named("sellers")
                .voidCommand(SET_RATE, (context, percent) -> context.set(RATE_PERCENT, percent), HandlerOption.PUBLIC)
                .command(CREDIT, (context, priceCents) -> {
                    long payoutCents = priceCents * context.getOrDefault(RATE_PERCENT, 0L) / 100;
                    context.add(BALANCE, payoutCents);
                    return payoutCents;
                })
                .query(
                        GET_STATEMENT,
                        context -> {
                            String sellerId = context.key();
                            long saleCount = context.callOverHttp(headers -> orders.get()
                                    .uri("/sellers/{id}/sales", sellerId)
                                    .headers(outgoing -> outgoing.setAll(headers))
                                    .retrieve()
                                    .requiredBody(Long.class));
                            return new Statement(context.getOrDefault(BALANCE, 0L), saleCount);
                        },
                        HandlerOption.PUBLIC)
                .build();
    }

    @PutMapping("/sellers/{id}/rate")
    ResponseEntity<Void> setRate(HttpServletRequest request, @PathVariable String id, @RequestBody long percent) {
        return untaint.call(request, SET_RATE, id, percent);
    }

    /** The handler is not public, so this works only with another service's context. */
    @PostMapping("/sellers/{id}/credits")
    ResponseEntity<Long> addCredit(HttpServletRequest request, @PathVariable String id, @RequestBody long priceCents) {
        return untaint.call(request, CREDIT, id, priceCents);
    }

    @GetMapping("/sellers/{id}/statement")
    ResponseEntity<Statement> getStatement(HttpServletRequest request, @PathVariable String id) {
        return untaint.call(request, GET_STATEMENT, id, null);
    }
}
