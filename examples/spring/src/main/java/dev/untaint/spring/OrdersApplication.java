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
import org.springframework.http.MediaType;
import org.springframework.http.ResponseEntity;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.RestClient;

/** Counts each seller's sales, and has the sellers service credit each one. */
@RestController
@EnableAutoConfiguration
@Import(UntaintBridge.class)
public class OrdersApplication {
    private static final Field<Long> SALE_COUNT = Field.int64("sale_count");
    private static final CommandRef<Long, Long> SELL = CommandRef.of("orders", "sell", Long.class, Long.class);
    private static final QueryRef<Void, Long> COUNT_SALES = QueryRef.of("orders", "count_sales", Long.class);

    private final UntaintBridge untaint;

    OrdersApplication(UntaintBridge untaint) {
        this.untaint = untaint;
    }

    public static void main(String[] arguments) {
        SpringApplication.run(OrdersApplication.class, arguments);
    }

    @Bean
    static Service createService(@Value("${sellers.url}") String sellersUrl) {
        RestClient sellers = UntaintBridge.createClient(sellersUrl);
        return Service.named("orders")
                .command(
                        SELL,
                        (context, priceCents) -> {
                            String sellerId = context.key();
                            long payoutCents = context.callOverHttp(headers -> sellers.post()
                                    .uri("/sellers/{id}/credits", sellerId)
                                    .headers(outgoing -> outgoing.setAll(headers))
                                    .contentType(MediaType.APPLICATION_JSON)
                                    .body(priceCents)
                                    .retrieve()
                                    .requiredBody(Long.class));
                            context.add(SALE_COUNT, 1);
                            return payoutCents;
                        },
                        HandlerOption.PUBLIC)
                .query(COUNT_SALES, context -> context.getOrDefault(SALE_COUNT, 0L))
                .build();
    }

    @PostMapping("/sellers/{id}/sales")
    ResponseEntity<Long> addSale(HttpServletRequest request, @PathVariable String id, @RequestBody long priceCents) {
        return untaint.call(request, SELL, id, priceCents);
    }

    @GetMapping("/sellers/{id}/sales")
    ResponseEntity<Long> countSales(HttpServletRequest request, @PathVariable String id) {
        return untaint.call(request, COUNT_SALES, id, null);
    }
}
