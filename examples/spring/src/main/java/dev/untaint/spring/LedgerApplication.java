package dev.untaint.spring;

import dev.untaint.api.CommandRef;
import dev.untaint.api.Field;
import dev.untaint.api.HandlerOption;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import dev.untaint.client.AdminClient;
import dev.untaint.config.ClusterFile;
import jakarta.servlet.http.HttpServletRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnProperty;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.http.ResponseEntity;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RestController;

/** Credits the payouts of a Kafka topic, and keeps a copy of the balances in PostgreSQL. */
@RestController
@EnableAutoConfiguration
@Import(UntaintBridge.class)
public class LedgerApplication {
    static final Field<Long> BALANCE = Field.int64("balance");
    static final CommandRef<Long, Void> CREDIT = CommandRef.of("ledger", "credit", Long.class);

    private static final QueryRef<Void, Long> GET_BALANCE = QueryRef.of("ledger", "get_balance", Long.class);

    private final UntaintBridge untaint;

    LedgerApplication(UntaintBridge untaint) {
        this.untaint = untaint;
    }

    public static void main(String[] arguments) {
        SpringApplication.run(LedgerApplication.class, arguments);
    }

    @Bean
    static Service createService() {
        return Service.named("ledger")
                .voidCommand(CREDIT, (context, cents) -> context.add(BALANCE, cents), HandlerOption.PUBLIC)
                .query(GET_BALANCE, context -> context.getOrDefault(BALANCE, 0L), HandlerOption.PUBLIC)
                .build();
    }

    @Bean
    @ConditionalOnProperty("kafka.servers")
    static Worker startConsumer(UntaintBridge untaint, @Value("${kafka.servers}") String servers) {
        return new Worker("payout-consumer", new PayoutConsumer(untaint.getShard(), servers)::consumeTopic);
    }

    @Bean
    static Worker startBalanceTable(
            @Value("${untaint.cluster-file}") String clusterFile,
            @Value("${untaint.token-file}") String tokenFile,
            @Value("${postgres.url}") String databaseUrl) {
        return new Worker("balance-table", () -> {
            try (var admin = new AdminClient(
                            ClusterFile.read(Path.of(clusterFile)),
                            Files.readString(Path.of(tokenFile)).strip());
                    Connection database = DriverManager.getConnection(databaseUrl)) {
                new BalanceTable(admin, database).followChanges();
            }
        });
    }

    @GetMapping("/sellers/{id}/balance")
    ResponseEntity<Long> getBalance(HttpServletRequest request, @PathVariable String id) {
        return untaint.call(request, GET_BALANCE, id, null);
    }
}
